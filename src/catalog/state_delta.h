#pragma once

#include <string>
#include <vector>

#include "catalog/namespace_state.h"

namespace deed {

// Folds consecutive changes of one namespace into their net change. A part that they add and remove
// leaves only its receipts and its version index.
class StateDelta {
 public:
  // `change` must follow from the changes before it, and have no catalog edit.
  void AddChange(const pb::Change& change, const pb::Slot& slot);

  NamespaceSnapshot Finish() &&;

 private:
  NamespaceState additions_;
  std::vector<std::string> removed_names_;
  std::vector<Shadow> removed_parts_;
  std::optional<pb::DropList> drop_list_;
  bool has_horizon_ = false;
  bool clears_receipts_ = false;
  std::vector<ReceiptRunPointer> removed_runs_;
};

}  // namespace deed
