#include "gc/base_editor.h"

#include <algorithm>
#include <utility>

namespace deed {
namespace {

// The tiers count too, because those of formats 1 and 2 are the whole index.
uint64_t EstimateBlobCount(const pb::IndexRoot& root) {
  uint64_t count = 0;
  const auto add = [&](const pb::Tier& tier) {
    for (const pb::Run& run : tier.runs()) {
      count += HasKind(run.upper_bound(), ObjectId::Kind::kBlob) ? run.entry_count() : 0;
    }
  };
  add(root.base());
  std::ranges::for_each(root.tiers(), add);
  return count;
}

}  // namespace

BaseEditor::BaseEditor(IndexRootPointer root, const IndexTuning& tuning)
    : root_(std::move(root)),
      max_run_entry_count_(tuning.max_run_entry_count),
      builder_(tuning, EstimateBlobCount(*root_) <= tuning.max_filtered_entry_count) {}

int BaseEditor::FindRun(std::string_view key) const {
  const auto is_below = [&](const pb::Run& run) { return run.upper_bound() < key; };
  if (run_index_ >= 0 &&
      (run_index_ + 1 >= base_.runs_size() || !is_below(base_.runs(run_index_)))) {
    return run_index_;
  }
  const auto run = std::partition_point(base_.runs().begin(), base_.runs().end(), is_below);
  return std::max(0, std::min(static_cast<int>(run - base_.runs().begin()), base_.runs_size() - 1));
}

bool BaseEditor::IsSmall(int index) const {
  return index < base_.runs_size() && base_.runs(index).entry_count() < max_run_entry_count_ / 2;
}

void BaseEditor::ListMissingRuns(int index, std::set<int>& indexes) const {
  for (const int used_index : {index, IsSmall(index + 1) ? index + 1 : index}) {
    if (used_index < base_.runs_size() && !payloads_.contains(used_index)) {
      indexes.insert(used_index);
    }
  }
}

bool BaseEditor::OpenRun(int index) {
  std::set<int> missing_indexes;
  ListMissingRuns(index, missing_indexes);
  if (!missing_indexes.empty()) {
    return false;
  }
  CloseRun(index);
  StartCursors(index);
  payloads_.erase(payloads_.begin(), payloads_.lower_bound(index));
  opened_entry_count_ += base_.runs().empty() ? 0 : base_.runs(index).entry_count();
  return true;
}

void BaseEditor::StartCursors(int index) {
  run_index_ = index;
  reader_ = base_.runs().empty() ? RunCursor() : RunCursor(*payloads_.at(index));
  has_uncopied_entry_ = has_read_entry_ = reader_.Advance();
  copier_ = reader_;
}

// A rewritten run may end with a short one. The short run after it joins that one, so that repeated
// insertions into one run do not multiply them.
void BaseEditor::CloseRun(int next_index) {
  if (!replaced_indexes_.contains(run_index_)) {
    return;
  }
  CopyEntries(nullptr);
  if (run_index_ + 1 < next_index && IsSmall(run_index_ + 1)) {
    StartCursors(run_index_ + 1);
    replaced_indexes_.insert(run_index_);
    CopyEntries(nullptr);
  }
}

std::optional<IndexValue> BaseEditor::Find(const std::string& key) {
  while (has_read_entry_ && reader_.entry().object_id < key) {
    has_read_entry_ = reader_.Advance();
  }
  if (reader_.is_malformed()) {
    ReportMalformedRun();
  }
  return has_read_entry_ && reader_.entry().object_id == key ? std::optional(reader_.entry().value)
                                                             : std::nullopt;
}

void BaseEditor::Set(const std::string& key, const std::optional<IndexValue>& value) {
  if (replaced_indexes_.insert(run_index_).second && !replaced_indexes_.contains(run_index_ - 1)) {
    builder_.CloseRun();  // An output run must not span a run that stays.
  }
  CopyEntries(&key);
  if (has_uncopied_entry_ && copier_.entry().object_id == key) {
    has_uncopied_entry_ = copier_.Advance();
  }
  if (value) {
    Append({key, *value});
  }
}

void BaseEditor::CopyEntries(const std::string* end_key) {
  while (has_uncopied_entry_ && (end_key == nullptr || copier_.entry().object_id < *end_key)) {
    Append(copier_.entry());
    has_uncopied_entry_ = copier_.Advance();
  }
  if (copier_.is_malformed()) {
    ReportMalformedRun();
  }
}

void BaseEditor::Append(const IndexEntry& entry) {
  entry.object_id > builder_.last_key() ? builder_.Add(entry) : ReportMalformedRun();
}

void BaseEditor::ReportMalformedRun() { error_ = MakeMalformedRunError(base_.runs(run_index_)); }

void BaseEditor::Finish() {
  CloseRun(base_.runs_size());
  builder_.CloseRun();
}

pb::Tier BaseEditor::BuildBase(pb::Tier output) const {
  for (int index = 0; index < base_.runs_size(); ++index) {
    if (!replaced_indexes_.contains(index)) {
      *output.add_runs() = base_.runs(index);
    }
  }
  std::sort(output.mutable_runs()->pointer_begin(), output.mutable_runs()->pointer_end(),
            [](const pb::Run* a, const pb::Run* b) { return a->lower_bound() < b->lower_bound(); });
  return output;
}

}  // namespace deed
