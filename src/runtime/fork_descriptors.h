// Descriptors that fork() closes in the child. A copy there would keep the parent's ports bound,
// its connections open and its locks held after the parent has closed them or has ended.
#pragma once

#include <absl/functional/function_ref.h>

#include <expected>

namespace deed {

// `create_descriptor` must not block. Returns its descriptor, or its errno value.
std::expected<int, int> OpenUninheritedDescriptor(absl::FunctionRef<int()> create_descriptor);

void CloseUninheritedDescriptor(int descriptor);

}  // namespace deed
