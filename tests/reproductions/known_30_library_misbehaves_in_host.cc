// The cases of the script. The arguments are the name of a case and, optionally, --control.
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <string>

#include "_library.h"

namespace {

int DestroyNodeInCallback(bool is_control) {
  std::unique_ptr<deed::Node> node = OpenNode();
  std::promise<void> callback_ended;
  node->GetStatusAsync([&](deed::Result<deed::NodeStatus>) {
    if (!is_control) {
      node.reset();
    }
    callback_ended.set_value();
  });
  callback_ended.get_future().wait();
  return 0;
}

int CountSockets() {
  int socket_count = 0;
  for (int descriptor = 3; descriptor < 1024; ++descriptor) {
    struct stat status{};
    socket_count += fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode);
  }
  return socket_count;
}

int CheckSocketsOfChild(bool is_control) {
  const int initial_socket_count = CountSockets();
  std::unique_ptr<deed::Node> node = OpenNode();
  if (is_control) {
    node.reset();
  }
  const pid_t child = fork();
  if (child == 0) {
    node.reset();
    _exit(CountSockets() - initial_socket_count);
  }
  int status = 0;
  waitpid(child, &status, 0);
  if (status == 0) {
    return 0;
  }
  std::fprintf(stderr, "the child keeps %d sockets of the node\n", WEXITSTATUS(status));
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string case_name = argv[1];
  const bool is_control = argc > 2;
  if (case_name == "destruction_in_callback") {
    return DestroyNodeInCallback(is_control);
  }
  return CheckSocketsOfChild(is_control);
}
