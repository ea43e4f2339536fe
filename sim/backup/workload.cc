#include "sim/backup/workload.h"

#include <utility>
#include <variant>

namespace deed::sim {
namespace {

constexpr int kTablesPerDatabase = 3;
constexpr std::array kPaths = {"a", "b", "c"};

std::vector<std::string> GetTableNames() {
  std::vector<std::string> names;
  for (const char* database : kDatabases) {
    for (int index = 0; index < kTablesPerDatabase; ++index) {
      names.push_back(database + std::to_string(index));
    }
  }
  return names;
}

Task<Result<Outcome>> CommitUntilResolved(const NodeClient& node, std::vector<Mutation> mutations) {
  const OperationId id = node.CreateOperationId();
  while (true) {
    if (Result<Outcome> outcome = co_await node.Commit(mutations, id);
        !IsTransient(outcome.code())) {
      co_return outcome;
    }
  }
}

}  // namespace

BackupWorkload::BackupWorkload(const Scheduler& scheduler, RandomSource& random, Reporter& reporter)
    : random_(random), reporter_(reporter), history_(GetTableNames()) {
  for (const char* database : kDatabases) {
    import_sources_.try_emplace(database, scheduler, random);
    for (uint64_t count = random.DrawSize(1, 6); count > 0; --count) {
      AddImportablePart(database);
    }
  }
}

Task<Status> BackupWorkload::RunTransactions(const NodeClient& node) {
  while (!is_stopped_) {
    const std::string database = random_.DrawElement(kDatabases);
    if (random_.DrawBool(0.15)) {
      AddImportablePart(database);
    }
    const Status status = co_await (random_.DrawBool(0.3) ? MergeOrMoveImportedParts(node, database)
                                                          : ChangeTables(node, database));
    DEED_CO_RETURN_IF_ERROR(IsTransient(status.code()) ? Status() : status);
    co_await Sleep(node.runtime(), random_.DrawDuration(10ms, 1s));
  }
  co_return Status();
}

// The sizes cover inline parts, packs, blobs, and the batches that go to a worker.
std::string BackupWorkload::DrawBytes() {
  const uint64_t size_bytes =
      random_.DrawBool(0.03) ? kMinWorkerBatchBytes : random_.DrawSize(1, 6000);
  return CreateName() + std::string(size_bytes, 'x');
}

BackupWorkload::PlannedTransaction BackupWorkload::PlanTransaction(const std::string& database) {
  PlannedTransaction plan;
  const auto draw_table = [&] {
    return database + std::to_string(random_.DrawInteger(0, kTablesPerDatabase - 1));
  };
  const auto change_table = [&](const std::string& name) -> NamespaceContent& {
    return plan.changes.try_emplace(name, history_.GetLatestContent(name)).first->second;
  };
  const std::string table = draw_table();
  NamespaceContent& parts = change_table(table);
  const auto put_part = [&](const std::string& name) {
    PartContent content{{{"empty", ""}}, {{"origin", CreateName()}}};
    // As in a derived part, it shares some files with another.
    if (const NamespaceContent& others = history_.GetLatestContent(draw_table());
        !others.empty() && random_.DrawBool(0.5)) {
      content.files = random_.DrawElement(others).second.files;
      content.files.erase(random_.DrawElement(kPaths));
    }
    content.files[random_.DrawElement(kPaths)] = DrawBytes();
    content.files.try_emplace(random_.DrawElement(kPaths), DrawBytes());
    parts[name] = std::move(content);
    plan.mutations.emplace_back(
        Put{table, name, nullptr, {}, /*overwrite=*/true, parts[name].attributes});
  };
  if (parts.empty() || random_.DrawBool(0.35)) {
    put_part(CreateName());
  } else if (random_.DrawBool(0.5)) {
    const Rename rename{table, random_.DrawElement(parts).first, CreateName(), draw_table()};
    change_table(rename.to_namespace)[rename.to_name] = parts.extract(rename.name).mapped();
    plan.mutations.emplace_back(rename);
  } else if (random_.DrawBool(0.25)) {
    put_part(random_.DrawElement(parts).first);
  } else if (random_.DrawBool(0.3)) {
    parts.clear();
    plan.mutations.emplace_back(Drop{table, "", /*is_permanent=*/true});
  } else {  // A merge.
    while (!parts.empty() && plan.mutations.size() < 3) {
      plan.mutations.emplace_back(Remove{table, parts.extract(parts.begin()).key()});
    }
    put_part(CreateName());
  }
  return plan;
}

Task<Status> BackupWorkload::ChangeTables(const NodeClient& node, const std::string& database) {
  PlannedTransaction plan = PlanTransaction(database);
  for (Mutation& mutation : plan.mutations) {
    if (auto* put = std::get_if<Put>(&mutation)) {
      const PartContent& content = plan.changes.at(put->namespace_name).at(put->name);
      DEED_CO_ASSIGN_OR_RETURN(put->upload, co_await UploadContent(node, content));
    }
  }
  history_.BeginTransaction(plan.changes);
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await CommitUntilResolved(node, std::move(plan.mutations)));
  history_.EndTransaction(outcome.kind == OutcomeKind::kCommitted);
  positions_by_time_ms_[node.runtime().GetWallTimeMs()] = history_.acknowledged_positions();
  for (const auto& [name, content] : plan.changes) {
    reporter_.Trace("{} is at position {}", name, history_.acknowledged_positions().at(name));
  }
  co_return Status();
}

Task<Status> BackupWorkload::MergeOrMoveImportedParts(const NodeClient& node,
                                                      const std::string& database) {
  const std::string table = database + kImportSuffix;
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page, co_await node.ListParts(table, {}));
  if (page.parts.empty()) {
    co_return Status();
  }
  Mutation mutation =
      Rename{table, random_.DrawElement(page.parts).name, CreateName(), database + kArchiveSuffix};
  if (page.parts.size() > 1 && random_.DrawBool(0.7)) {
    Concatenate merge{.namespace_name = table, .to_name = CreateName()};
    for (const PartInfo& info : page.parts) {
      merge.sources.push_back({info.name});
    }
    mutation = std::move(merge);
  }
  co_return (co_await CommitUntilResolved(node, {mutation})).status();
}

void BackupWorkload::AddImportablePart(const std::string& database) {
  const std::string name = CreateName();
  GetImportSource(database).AddPart(name, {{{name, DrawBytes()}}});
}

}  // namespace deed::sim
