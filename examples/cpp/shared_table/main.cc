// A database server for a table that any number of such servers share, with no coordinator. It
// follows and merges the table in the background, and answers each line of its input with one line:
//
//   insert 1 2 3   "committed", "refused" or "unresolved"
//   select         "rows", then the values that this server has followed so far
//   export         "rows", then the values of a view, which has every earlier commit
//
// A failure is "error" and its cause.
//
// Usage: shared_table_server NAMESPACE SERVER_ID, with DEED_POOL and the usual AWS variables set.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <iostream>
#include <sstream>
#include <string>
#include <thread>

#include "deed/node.h"
#include "table.h"

namespace {

using std::chrono::milliseconds;

// Repeats `step` on a thread until it is destroyed, and waits `interval` in between.
class BackgroundLoop {
 public:
  BackgroundLoop(const std::function<deed::Status()>& step, milliseconds interval)
      : thread_([this, step, interval] {
          while (!is_stopped_) {
            const deed::Status status = step();
            if (!status.ok()) {
              std::cerr << status.message() + '\n';
            }
            std::this_thread::sleep_for(status.ok() ? interval : milliseconds(200));
          }
        }) {}
  BackgroundLoop(const BackgroundLoop&) = delete;
  BackgroundLoop& operator=(const BackgroundLoop&) = delete;
  ~BackgroundLoop() {
    is_stopped_ = true;
    thread_.join();
  }

 private:
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

std::string InsertValues(shared_table::Table& table, std::istream& values) {
  std::string rows;
  for (int64_t value = 0; !(values >> std::ws).eof(); rows += std::to_string(value) + ' ') {
    if (!(values >> value)) {
      return "error insert takes only 64-bit integers";
    }
  }
  const deed::Result<deed::OutcomeKind> outcome = table.InsertRows(rows);
  return outcome.ok() ? std::string(deed::GetOutcomeName(*outcome))
                      : "error " + outcome.status().message();
}

std::string ExecuteCommand(shared_table::Table& table, const std::string& line) {
  std::istringstream words(line);
  std::string command;
  words >> command;
  if (command == "insert") {
    return InsertValues(table, words);
  }
  if (command != "select" && command != "export") {
    return "error the commands are insert, select and export";
  }
  const auto rows = command == "select" ? table.SelectRows() : table.ExportRows();
  return rows.ok() ? "rows " + *rows : "error " + rows.status().message();
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  if (argc != 3) {
    std::cerr << "usage: shared_table_server NAMESPACE SERVER_ID\n";
    return 2;
  }
  deed::NodeOptions options;
  options.server_id = argv[2];
  const auto node = deed::Node::Open(options);
  if (!node.ok()) {
    std::cerr << node.status().message() << '\n';
    return 1;
  }
  shared_table::TableFollower follower(**node, argv[1]);
  if (const deed::Status status = follower.ApplyChanges(); !status.ok()) {  // The first listing.
    std::cerr << status.message() << '\n';
    return 1;
  }
  shared_table::Table table(**node, follower, argv[1], options.server_id);
  if (const deed::Status status = table.Create(); !status.ok()) {
    std::cerr << status.message() << '\n';
    return 1;
  }
  const BackgroundLoop following([&] { return follower.ApplyChanges(); }, milliseconds(0));
  const BackgroundLoop merging([&] { return table.MergeParts(); }, milliseconds(100));
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << ExecuteCommand(table, line) << '\n' << std::flush;
  }
}
