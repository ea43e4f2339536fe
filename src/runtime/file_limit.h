#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace deed {

inline size_t GetOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Raises the soft limit of open files to the hard limit. A server holds a connection per client and
// per peer, which exceeds the usual soft limit of 1,024.
inline void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace deed
