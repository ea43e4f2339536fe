#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "gc/entry_sorter.h"
#include "gc/index_root.h"
#include "gc/run_format.h"

namespace deed {

// Reads and changes entries of the base in rising key order, and rewrites only the runs that
// change. Performs no I/O.
class BaseEditor {
 public:
  BaseEditor(IndexRootPointer root, const IndexTuning& tuning);

  // Returns the index of the run that holds `key` or would receive it; 0 for an empty base.
  int FindRun(std::string_view key) const;

  // Adds to `indexes` the runs that OpenRun(index) uses, and that the editor lacks.
  void ListMissingRuns(int index, std::set<int>& indexes) const;
  void AddPayload(int index, Chunk payload) { payloads_[index] = std::move(payload); }

  // Returns false, and changes nothing, if the editor lacks the payload.
  bool OpenRun(int index);
  int open_run_index() const { return run_index_; }

  // Both require that the run of `key` is open. Set removes the entry if `value` is unset.
  std::optional<IndexValue> Find(const std::string& key);
  void Set(const std::string& key, const std::optional<IndexValue>& value);

  // Completes the output.
  void Finish();

  std::vector<BuiltRun> TakeCompletedRuns() { return builder_.TakeCompletedRuns(); }

  // Returns the new base, given the stored output.
  pb::Tier BuildBase(pb::Tier output) const;

  // The entries of the runs that were opened.
  uint64_t opened_entry_count() const { return opened_entry_count_; }
  const Status& error() const { return error_; }

 private:
  bool IsSmall(int index) const;
  void StartCursors(int index);
  void CloseRun(int next_index);
  void CopyEntries(const std::string* end_key);
  void Append(const IndexEntry& entry);
  void ReportMalformedRun();

  const IndexRootPointer root_;
  const pb::Tier& base_ = root_->base();
  const uint64_t max_run_entry_count_;
  RunBuilder builder_;
  std::map<int, Chunk> payloads_;
  int run_index_ = -1;
  // The copier follows the reader only as far as the last change.
  RunCursor reader_;
  RunCursor copier_;
  bool has_read_entry_ = false;
  bool has_uncopied_entry_ = false;
  std::set<int> replaced_indexes_;
  uint64_t opened_entry_count_ = 0;
  Status error_;
};

}  // namespace deed
