// Opens a read-only node, and prints its namespaces for each line of input.
#include <iostream>
#include <string>

#include "_library.h"

int main() {
  deed::NodeOptions options;
  options.mode = deed::NodeMode::kReadOnly;
  const auto node = OpenNode(options);
  for (std::string line; std::getline(std::cin, line);) {
    const auto page = node->ListNamespaces();
    if (!page.ok()) {
      std::cout << "error: " << page.status().message() << '\n' << std::flush;
      continue;
    }
    std::cout << "namespaces:";
    for (const std::string& name : page->namespace_names) {
      std::cout << ' ' << name;
    }
    std::cout << '\n' << std::flush;
  }
}
