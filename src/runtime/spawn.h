#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace deed {

struct SpawnRequest {
  std::vector<std::string> command;       // Starts with the path of the program.
  char* const* environment = nullptr;     // As for execve.
  int output_descriptor = -1;             // Becomes standard output.
  bool redirects_standard_error = false;  // To the same descriptor; otherwise it is inherited.
};

// Starts a child as the leader of a new session, with no input, no blocked signal and no other
// descriptor of this process. Returns 0 and sets `pid`, or returns an errno value.
int SpawnProcess(SpawnRequest request, pid_t& pid);

// Returns the null-terminated array that execve takes. `strings` must outlive it.
std::vector<char*> GetPointers(std::vector<std::string>& strings);

}  // namespace deed
