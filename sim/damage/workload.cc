#include "sim/damage/workload.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace deed::sim {
namespace {

constexpr std::array kNamespaces = {"a", "b", "c"};
constexpr std::chrono::milliseconds kCallTimeout = 5s;

}  // namespace

DamageWorkload::DamageWorkload(Cluster& cluster, RandomSource& random, Reporter& reporter)
    : cluster_(cluster), random_(random), reporter_(reporter), nodes_(random.DrawInteger(1, 3)) {
  NodeConfig& config = cluster.default_config();
  config.options.open_timeout = kCallTimeout;
  config.options.collector.interval = 1s;
  config.options.collector.retention = random.DrawOneOf({0s, 0s, 6s});
  config.options.pool_settings.pack_threshold_bytes = 1024;
  config.options.pool_settings.chunk_bytes = 2048;
  config.options.pool_settings.member_shard_count = random.DrawInteger(1, 2);
  config.encoder.max_inline_bytes = 512;
  config.options.max_shard_count = random.DrawOneOf({1, 1, 3});
  config.options.split_load = 1;
  config.options.join_delay = 20s;
  config.tuning.sharding = {.load_interval = 900ms, .max_shards_per_server = 3};
  config.tuning.collector.max_idle_interval_factor = 1;
  config.tuning.collector.unreachable_seal_delay = 1s;
  config.tuning.leader.receipts.archive_interval = random.DrawOneOf({2s, 900s});
  config.tuning.leader.receipts.min_bytes_per_run = 1;
  config.tuning.leader.log.min_overlap_count = random.DrawOneOf({0, 4});
  config.tuning.leader.log.checkpoint_segment_count = random.DrawOneOf({4, 96});
  config.tuning.leader.log.section_bytes = random.DrawOneOf({256, 65'536});
  config.tuning.leader.log.section_cost_bytes = random.DrawOneOf({0, 65'536});
  if (random.DrawBool(0.25)) {
    config.tuning.unload = {.idle_timeout = 2s, .min_led_time = 2s};
  }
  if (random.DrawBool(0.5)) {
    CatalogTuning& catalog = config.tuning.leader.catalog;
    catalog.flush_bytes = random.DrawSize(1, 2048);
    catalog.runs.run_bytes = random.DrawSize(256, 8192);
    catalog.compaction = {.merge_width = random.DrawSize(2, 8), .min_class_bytes = 1024};
  }
}

bool DamageWorkload::StartNodes() {
  return std::ranges::count_if(std::views::iota(size_t{0}, nodes_.size()),
                               [this](size_t index) { return !StartNode(index); }) == 0;
}

void DamageWorkload::StopNodes(bool is_graceful) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    StopNode(index, is_graceful);
  }
}

bool DamageWorkload::StartNode(size_t index) {
  if (nodes_[index] != nullptr) {
    return true;
  }
  NodeConfig config = cluster_.default_config();
  config.options.server_id = fmt::format("server-{}", index);
  SimNode& node = *(nodes_[index] = &cluster_.AddNode(std::move(config)));
  const Status status = node.Run(node.Start());
  reporter_.Trace("{} starts: {} {}", node.address(), GetCodeName(status.code()), status.message());
  if (!status.ok()) {
    StopNode(index, /*is_graceful=*/false);
  }
  return status.ok();
}

void DamageWorkload::StopNode(size_t index, bool is_graceful) {
  SimNode* node = std::exchange(nodes_[index], nullptr);
  if (node == nullptr) {
    return;
  }
  reporter_.Trace("{} {}", node->address(), is_graceful ? "exits" : "crashes");
  if (is_graceful) {
    node->Run(node->core().HandOverNamespaces(node->runtime().GetTime() + kCallTimeout));
    node->Run(node->core().Close(node->runtime().GetTime() + kCallTimeout));
    stop_reasons_.push_back(node->core().GetStatus().stop_reason);
  }
  cluster_.CrashNode(*node);
}

void DamageWorkload::RunOperations(uint64_t count, bool may_crash_nodes) {
  for (uint64_t step = 0; step < count; ++step) {
    if (random_.DrawBool(0.1)) {
      const size_t index = random_.DrawInteger(0, nodes_.size() - 1);
      StopNode(index, !may_crash_nodes || random_.DrawBool(0.5));
      StartNode(index);
    } else if (random_.DrawBool(0.15)) {
      cluster_.scheduler().RunFor(random_.DrawDuration(200ms, 5s));
    } else if (SimNode* node = DrawNode()) {
      RunOperation(*node);
    }
  }
}

void DamageWorkload::RunOperation(SimNode& node) {
  const PartName target = CreateName();
  if (!committed_publishes_.empty() && random_.DrawBool(0.1)) {
    PublishSmallParts(node, target.first);
    return;
  }
  if (parts_.empty() || random_.DrawBool(0.4)) {
    Publish(node, target, DrawFiles());
    return;
  }
  const auto [source, files] = random_.DrawElement(parts_);
  const auto commit = [&](Mutation mutation) {
    return node.Run(
        node.core().Commit({.mutations = {std::move(mutation)}, .timeout = kCallTimeout}));
  };
  switch (random_.DrawInteger(0, 5)) {
    case 0:
      ApplyOutcome(commit(Remove{source.first, source.second}), {{source, std::nullopt}});
      break;
    case 1:
      ApplyOutcome(commit(Clone{source.first, source.second, target.second, target.first}),
                   {{target, files}});
      break;
    case 2:
      renamed_names_.insert({{source, target.first}, {target, source.first}});
      ApplyOutcome(commit(Rename{source.first, source.second, target.second, target.first}),
                   {{source, std::nullopt}, {target, files}});
      break;
    case 3:
      Publish(node, target, files);
      break;
    case 4:
      ReadPart(node, source);
      AbortCommittedOperation(node, random_.DrawElement(committed_publishes_).first);
      break;
    default: {
      const Result<Outcome> outcome =
          node.Run(node.Publish({source.first, source.second, {}}, {{"other", ""}}, kCallTimeout));
      reporter_.Check(!outcome.ok() || outcome->kind != OutcomeKind::kCommitted,
                      "promise 2: {}/{} got a second owner", source.first, source.second);
    }
  }
}

bool DamageWorkload::Publish(SimNode& node, const PartName& name, FileMap files) {
  const Result<Outcome> outcome =
      node.Run(node.Publish({name.first, name.second, {}}, files, kCallTimeout));
  if (!ApplyOutcome(outcome, {{name, files}})) {
    return false;
  }
  committed_publishes_[name] = outcome->operation_id;
  return true;
}

void DamageWorkload::PublishSmallParts(SimNode& node, const std::string& namespace_name) {
  Transaction transaction{.timeout = kCallTimeout};
  std::map<PartName, std::optional<FileMap>> changes;
  for (int count = 0; count < 3; ++count) {
    const std::string name = CreateName().second;
    const FileMap files = {{"small", std::string(400, 'x') + name}};
    Result<Upload> upload = node.Run(node.StageFiles(files));
    if (!upload.ok()) {
      return;
    }
    transaction.mutations.emplace_back(Put{namespace_name, name, *std::move(upload)});
    changes[{namespace_name, name}] = files;
  }
  ApplyOutcome(node.Run(node.core().Commit(std::move(transaction))), changes);
}

void DamageWorkload::AbortCommittedOperation(SimNode& node, const PartName& name) {
  const Result<Outcome> outcome = node.Run(
      node.core().AbortOperation({name.first, committed_publishes_.at(name), kCallTimeout}));
  reporter_.Check(!outcome.ok() || outcome->kind != OutcomeKind::kRefused,
                  "promise 3: the committed publish of {}/{} is reported as refused", name.first,
                  name.second);
}

void DamageWorkload::CheckListingsAndOutcomes() {
  SimNode* node = DrawNode();
  if (node == nullptr) {
    return;
  }
  std::set<PartName> listed_names;
  for (const char* namespace_name : kNamespaces) {
    ListOptions options;
    options.limit = 2;
    do {
      const Result<PartPage> page = node->Run(node->core().ListParts(
          namespace_name, options, node->runtime().GetTime() + kCallTimeout));
      if (!reporter_.Check(page.ok(), "S31: a listing fails: {}", page.status().message())) {
        return;
      }
      for (const PartInfo& part : page->parts) {
        listed_names.emplace(namespace_name, part.name);
      }
      options.page_token = page->next_page_token;
    } while (!options.page_token.empty());
  }
  for (const PartName& name : std::views::keys(committed_publishes_)) {
    const Status status =
        node->Run(node->core().Resolve({name.first, name.second, {}, kCallTimeout})).status();
    reporter_.Check(status.ok() == listed_names.contains(name),
                    "S31: a listing and a resolve disagree about {}/{}: {}", name.first,
                    name.second, status.ok() ? "it is not listed" : status.message());
    AbortCommittedOperation(*node, name);
  }
}

bool DamageWorkload::ApplyOutcome(const Result<Outcome>& outcome,
                                  const std::map<PartName, std::optional<FileMap>>& changes) {
  const std::string message = outcome.ok() ? outcome->message : outcome.status().message();
  reporter_.Check(!outcome.ok() || outcome->kind != OutcomeKind::kRefused ||
                      outcome->reason == Reason::kUploadLost,
                  "S30: a valid operation was refused: {}", message);
  const bool is_committed = outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
  for (const auto& [name, files] : changes) {
    reporter_.Trace("{} {}/{}: {}", files ? "bind" : "unbind", name.first, name.second,
                    is_committed ? "committed" : message);
    parts_.erase(name);
    if (is_committed && files) {
      parts_[name] = *files;
    } else if (is_committed) {
      removed_names_.insert(name);
    }
  }
  return is_committed;
}

bool DamageWorkload::ReadPart(SimNode& node, const PartName& name) {
  const Result<FileMap> files = node.Run(node.Fetch({name.first, name.second, {}, kCallTimeout}));
  if (!files.ok() && files.code() != StatusCode::kNotFound) {
    reporter_.Trace("read {}/{}: {}", name.first, name.second, files.status().message());
    reporter_.Check(files.code() == StatusCode::kCorrupt || IsTransient(files.code()),
                    "S30: damage gave the code {}", GetCodeName(files.code()));
    return false;
  }
  const auto expected = parts_.find(name);
  return reporter_.Check(
      expected == parts_.end() ? !files.ok() : files.ok() && *files == expected->second,
      "promise 5: {} gave a false answer for {}/{}: {}", node.address(), name.first, name.second,
      GetCodeName(files.code()));
}

void DamageWorkload::CheckNamespaceListing(SimNode& node) {
  const Result<NamespacePage> page =
      node.Run(node.core().ListNamespaces({}, node.runtime().GetTime() + kCallTimeout));
  for (const PartName& name : std::views::keys(parts_)) {
    reporter_.Check(!page.ok() || std::ranges::binary_search(page->namespace_names, name.first),
                    "S30: the listing of namespaces omits {}", name.first);
  }
}

std::set<PartName> DamageWorkload::ReadAllParts(bool uses_server) {
  std::set<PartName> names = removed_names_;
  std::ranges::copy(std::views::keys(parts_), std::inserter(names, names.end()));
  NodeConfig config = cluster_.default_config();
  config.options.server_id = "reader";
  config.options.mode = NodeMode::kReadOnly;
  SimNode* node = uses_server ? DrawNode() : &cluster_.AddNode(std::move(config));
  if (node != nullptr && (uses_server || node->Run(node->Start()).ok())) {
    std::erase_if(names, [&](const PartName& name) { return ReadPart(*node, name); });
    CheckNamespaceListing(*node);
  }
  if (!uses_server) {
    cluster_.CrashNode(*node);
  }
  return names;
}

bool DamageWorkload::PublishAgain(const PartName& source) {
  SimNode* node = DrawNode();
  return node != nullptr && Publish(*node, CreateName(), parts_.at(source));
}

bool DamageWorkload::PublishToAllNamespaces() {
  return std::ranges::all_of(kNamespaces, [this](const char* namespace_name) {
    SimNode* node = DrawNode();
    const PartName name(namespace_name, CreateName().second);
    return node != nullptr && Publish(*node, name, DrawFiles());
  });
}

bool DamageWorkload::IsLogOpen(LogId log) const {
  return std::ranges::any_of(nodes_, [&](SimNode* node) {
    return node != nullptr && node->core().GetStatus().log_id == log.ToString();
  });
}

bool DamageWorkload::HasServerStoppedFor(const std::string& key) const {
  std::vector<std::string> reasons = stop_reasons_;
  for (SimNode* node : nodes_) {
    reasons.push_back(node == nullptr ? "" : node->core().GetStatus().stop_reason);
  }
  return std::ranges::any_of(reasons, [&](const std::string& reason) {
    return reason.contains(key + " was written, but is missing");
  });
}

void DamageWorkload::ForgetParts(const std::vector<PartName>& names, const Damage& damage) {
  const auto matches = [&](const PartName& other) {
    return std::ranges::any_of(names, [&](const PartName& name) {
      return name.second.empty() ? other.first == name.first && damage.MayLoseName(other.second)
                                 : other == name;
    });
  };
  std::ranges::copy_if(parts_, std::inserter(forgotten_parts_, forgotten_parts_.end()),
                       [&](const auto& entry) { return matches(entry.first); });
  std::ranges::copy_if(removed_names_,
                       std::inserter(forgotten_removed_names_, forgotten_removed_names_.end()),
                       matches);
  std::erase_if(parts_, [&](const auto& entry) { return matches(entry.first); });
  std::erase_if(removed_names_, matches);
}

void DamageWorkload::RecallForgottenParts() {
  parts_.merge(forgotten_parts_);
  removed_names_.merge(forgotten_removed_names_);
}

SimNode* DamageWorkload::DrawNode() { return random_.DrawElement(nodes_); }

PartName DamageWorkload::CreateName() {
  return {random_.DrawElement(kNamespaces), fmt::format("part-{}", ++name_count_)};
}

FileMap DamageWorkload::DrawFiles() {
  const auto create_content = [this](size_t size) {
    std::string content = std::to_string(random_.DrawInteger(0, UINT32_MAX));
    content.resize(size, 'x');
    return content;
  };
  FileMap files = {{"small", create_content(100)}};
  if (random_.DrawBool(0.6)) {
    files["large"] = create_content(random_.DrawOneOf({2048, 4096}));  // Second chunks are equal.
  }
  return files;
}

}  // namespace deed::sim
