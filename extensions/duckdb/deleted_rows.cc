#include "extensions/duckdb/deleted_rows.h"

#include <algorithm>

#include "duckdb/parallel/task_executor.hpp"
#include "extensions/duckdb/row_writer.h"

namespace duckdb::deedstore {
namespace {

// The parts that one thread rewrites.
struct RewriteGroup {
  DataParts sources;
  uint64_t source_bytes = 0;
  std::vector<bool> is_deleted;
  DataParts outputs;
};

// Small groups keep the next delete of a single row cheap.
constexpr uint64_t kRewriteGroupBytes = uint64_t{8} << 20;

class RewriteTask : public BaseExecutorTask {
 public:
  RewriteTask(TaskExecutor& executor, ClientContext& context, const TableEntry& table,
              RewriteGroup& group)
      : BaseExecutorTask(executor), context_(context), table_(table), group_(group) {}

  void ExecuteTask() override {
    const ScanSource source{&table_.pool(), table_.namespace_name(), table_.definition(),
                            [this] { return group_.sources; }};
    group_.outputs =
        RewriteParts(context_, source, group_.is_deleted, !context_.transaction.IsAutoCommit());
  }

 private:
  ClientContext& context_;
  const TableEntry& table_;
  RewriteGroup& group_;
};

}  // namespace

DeletedRows::DeletedRows(const TableEntry& table)
    : table_(table), parts_(table.transaction().ListParts(table)), is_deleted_(parts_.size()) {}

void DeletedRows::AddRows(DataChunk& rows, idx_t part_index_column, idx_t row_index_column) {
  rows.data[part_index_column].Flatten(rows.size());
  rows.data[row_index_column].Flatten(rows.size());
  const auto* part_indexes = FlatVector::GetData<uint64_t>(rows.data[part_index_column]);
  const auto* row_indexes = FlatVector::GetData<int64_t>(rows.data[row_index_column]);
  SelectionVector new_rows(rows.size());
  idx_t new_count = 0;
  for (idx_t row = 0; row < rows.size(); ++row) {
    std::vector<bool>& flags = is_deleted_.at(part_indexes[row]);
    if (flags.empty()) {
      flags.resize(parts_[part_indexes[row]]->GetRowCount());
    }
    if (flags.at(row_indexes[row])) {
      continue;
    }
    flags[row_indexes[row]] = true;
    new_rows.set_index(new_count++, row);
  }
  if (new_count < rows.size()) {
    rows.Slice(new_rows, new_count);
  }
}

void DeletedRows::RewriteAffectedParts(ClientContext& context) const {
  DataParts removed;
  std::vector<RewriteGroup> groups;
  for (size_t index = 0; index < parts_.size(); ++index) {
    const std::vector<bool>& flags = is_deleted_[index];
    if (flags.empty()) {
      continue;
    }
    removed.push_back(parts_[index]);
    if (std::ranges::find(flags, false) == flags.end()) {
      continue;
    }
    if (groups.empty() || groups.back().source_bytes >= kRewriteGroupBytes) {
      groups.emplace_back();
    }
    RewriteGroup& group = groups.back();
    group.sources.push_back(parts_[index]);
    group.source_bytes += parts_[index]->info.size;
    group.is_deleted.insert(group.is_deleted.end(), flags.begin(), flags.end());
  }
  TaskExecutor executor(context);
  for (RewriteGroup& group : groups) {
    executor.ScheduleTask(make_uniq<RewriteTask>(executor, context, table_, group));
  }
  executor.WorkOnTasks();
  DataParts added;
  for (const RewriteGroup& group : groups) {
    added.insert(added.end(), group.outputs.begin(), group.outputs.end());
  }
  table_.transaction().ReplaceParts(table_, removed, added);
}

}  // namespace duckdb::deedstore
