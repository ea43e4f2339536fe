// Targets that run the production readers and nodes on a simulated store.
#include <absl/strings/str_cat.h>
#include <fmt/format.h>

#include <array>
#include <tuple>

#include "catalog/queries.h"
#include "format/keys.h"
#include "gc/blob_search.h"
#include "gc/index_root.h"
#include "gc/run_format.h"
#include "gc/tier_merger.h"
#include "node/node_components.h"
#include "replica/replica_loader.h"
#include "sim/cluster/cluster.h"
#include "sim/world/store_client.h"
#include "tests/fuzz/fuzz_target.h"

namespace deed::fuzz {
namespace {

constexpr LogId kLog{1};
constexpr std::chrono::milliseconds kTimeout = 1s;

// A store that the target fills directly, and one client.
struct FuzzedPool {
  void Store(const std::string& key, ObjectBody body, const AttemptId& id = {}) {
    DEED_CHECK(cluster.server().objects().Overwrite(key, EncodeObject(std::move(body), id)).ok());
  }

  void StoreRegister(const std::string& key, const std::string& value) {
    pb::Register contents;
    contents.set_revision(1);
    contents.set_value(value);
    Store(key, {ObjectKind::kRegister, contents.SerializeAsString()});
  }

  TimePoint GetDeadline() { return cluster.scheduler().GetTime() + kTimeout; }

  sim::Cluster cluster{{.latency = kExpressLatency}};
  sim::StoreClient client{cluster.scheduler(), cluster.server(), "client"};
};

// Points each section at `bytes`, which are at `offset` in the checkpoint's payload.
void LocateSections(google::protobuf::RepeatedPtrField<pb::Checkpoint::Section>& sections,
                    size_t offset, const std::string& bytes) {
  for (pb::Checkpoint::Section& section : sections) {
    section.set_offset(offset);
    section.set_size(bytes.size());
    section.set_crc32c(ComputeCrc32c(bytes));
  }
}

// Fields: a binding, a head, a checkpoint, its snapshot, its delta, and the slots from 2 on.
Status StoreLog(const std::vector<std::string>& fields, FuzzedPool& pool) {
  pb::Checkpoint checkpoint;
  DEED_RETURN_IF_ERROR(ParseMessage(fields[2], checkpoint));
  for (pb::Checkpoint::TermState& term : *checkpoint.mutable_terms()) {
    LocateSections(*term.mutable_snapshot(), 0, fields[3]);
    LocateSections(*term.mutable_deltas(), fields[3].size(), fields[4]);
  }
  pool.StoreRegister(GetBindingKey("t"), fields[0]);
  pool.StoreRegister(GetHeadKey(kLog), fields[1]);
  pool.Store(
      ObjectId::ForCheckpoint(kLog, 1).ToKey(),
      {ObjectKind::kCheckpoint, checkpoint.SerializeAsString(), Cord(fields[3] + fields[4])});
  for (size_t index = 5; index < fields.size(); ++index) {
    pool.Store(ObjectId::ForSegment(kLog, index - 3).ToKey(),
               {fields[index].empty() ? ObjectKind::kSeal : ObjectKind::kSegment, fields[index]});
  }
  return {};
}

Status FuzzLoader(std::string_view input) {
  FuzzedPool pool;
  DEED_RETURN_IF_ERROR(StoreLog(SplitFields(input, 5), pool));
  LogTailCache tails(pool.client.pool);
  ReplicaLoader loader(pool.client.pool, tails, ShardId("t"));
  DEED_RETURN_IF_ERROR(pool.client.runtime.Run(loader.Refresh(pool.GetDeadline())));
  DEED_RETURN_IF_ERROR(pool.client.runtime.Run(loader.Refresh(pool.GetDeadline())));
  std::ignore = loader.IsTermEnded();
  return RequireAccepted(!loader.state().parts().empty());
}

Seeds CreateLoaderSeeds() {
  const auto describe_segment = [](int sequence, int term) {
    return fmt::format(R"(slot {{ log_id: 1 sequence: {0} }} durable_position: {0}
        changes {{ namespace_name: "t" term: {1} removed {{ name: "a" version {{ index: {0} }} }}
                   added {{ name: "a" version {{ index: {2} }} }} last_index: {2}
                   receipt {{ operation_id: "{0}123456789abcdef" }} is_release: {3} }})",
                       sequence, term, sequence + 1, sequence == 2);
  };
  return {JoinFields(
      {EncodeText("terms { term: 1 log_id: 1 } terms { term: 2 log_id: 1 }", pb::Binding()),
       EncodeText("state: FENCED has_writer: true checkpoint_number: 1 floor: 2", pb::Head()),
       EncodeText(R"(log_id: 1 number: 1 position: 2
                     terms { namespace_name: "t" term: 1 snapshot { checkpoint_number: 1 position: 1 }
                             deltas { checkpoint_number: 1 position: 2 } })",
                  pb::Checkpoint()),
       EncodeText(R"(last_index: 1 parts { name: "a" version { index: 1 } })", pb::SnapshotPiece()),
       EncodeText("segments { " + describe_segment(1, 1) + " }", pb::SegmentList()),
       EncodeText(describe_segment(2, 1) + " is_continued: true", pb::Segment()),
       EncodeText(describe_segment(3, 2), pb::Segment()), ""})};
}

// Fields: an index root, and the metadata and the payload of the object that all its runs name.
Result<pb::IndexRoot> StoreIndex(const std::vector<std::string>& fields, FuzzedPool& pool) {
  pb::IndexRoot root;
  pb::RunMetadata metadata;
  const std::string_view payload = fields[2];
  DEED_RETURN_IF_ERROR(ParseMessage(fields[0], root));
  DEED_RETURN_IF_ERROR(ParseMessage(fields[1], metadata));
  for (pb::RunMetadata::Block& block : *metadata.mutable_blocks()) {
    const size_t offset = std::min<size_t>(block.offset(), payload.size());
    block.set_crc32c(ComputeCrc32c(payload.substr(offset, block.size())));
  }
  pb::CollectorObject object;
  object.set_attempt_id(std::string(sizeof(AttemptId), '\0'));
  for (pb::Tier& tier : *root.mutable_tiers()) {
    for (pb::Run& run : *tier.mutable_runs()) {
      *run.mutable_object() = object;
      run.set_payload_size(run.payload_size() == 1 ? payload.size() : run.payload_size());
      run.set_payload_crc32c(ComputeCrc32c(payload.substr(0, run.payload_size())));
    }
  }
  pool.Store(GetCollectorKey(object),
             {ObjectKind::kRun, metadata.SerializeAsString(), Cord(fields[2])});
  object.set_round(1);
  pool.Store(GetCollectorKey(object), {ObjectKind::kIndexRoot, root.SerializeAsString()});
  DEED_ASSIGN_OR_RETURN(const IndexRootPointer stored, pool.client.runtime.Run(ReadIndexRoot(
                                                           pool.client.pool, object, kNoDeadline)));
  return *stored;
}

Task<Status> UseIndex(PoolAccess& pool, const pb::IndexRoot& root, TimePoint deadline) {
  RunCache cache(pool, 4096);
  const std::string blob = ObjectId::ForBlob({}, 1).encoded().substr(0, kBlobPrefixBytes);
  std::map<std::string, IndexValue> sums;
  TierMerger merger(cache, 64);
  for (const pb::Tier& tier : root.tiers()) {
    merger.AddTier(0, tier);
    for (const pb::Run& run : tier.runs()) {
      std::ignore = co_await SearchRunForBlob(cache, run, blob, sums, deadline);
      std::ignore = co_await cache.ReadEntries(run, deadline);
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<MergedEntry> entries,
                           co_await merger.ReadBatch(deadline));
  for (const MergedEntry& entry : entries) {
    DecodeValidId(entry.object_id);
  }
  co_return RequireAccepted(!sums.empty());
}

Status FuzzIndex(std::string_view input) {
  FuzzedPool pool;
  DEED_ASSIGN_OR_RETURN(const pb::IndexRoot root, StoreIndex(SplitFields(input, 3), pool));
  return pool.client.runtime.Run(UseIndex(pool.client.pool, root, pool.GetDeadline()));
}

Seeds CreateIndexSeeds() {
  RunBuilder builder({.block_bytes = 32}, true);
  for (const ObjectId& id : {ObjectId::ForBlob({}, 1), ObjectId::ForPack(1, {}),
                             ObjectId::ForSegment(kLog, 1), ObjectId::ForSegment(kLog, 2)}) {
    builder.Add({id.encoded(), {1, 10, 20}});
  }
  builder.CloseRun();
  BuiltRun built = builder.TakeCompletedRuns().at(0);
  built.run.set_payload_size(1);  // StoreIndex replaces this value with the true size.
  pb::IndexRoot root;
  for (const Epoch round : {1, 2, 3}) {
    pb::Tier& tier = *root.add_tiers();
    tier.set_round(round);
    *tier.add_runs() = built.run;
  }
  return {
      JoinFields({root.SerializeAsString(), built.metadata.SerializeAsString(), built.payload})};
}

// Starts the leader of the part "t/a". Returns it with the version of that part.
std::pair<sim::SimNode&, std::string> StartLeaderWithPart(sim::Cluster& cluster) {
  cluster.default_config().options.collector.is_enabled = false;
  cluster.default_config().options.pool_settings.member_shard_count = 1;
  sim::SimNode& leader = cluster.StartNode("leader");
  const Result<Outcome> outcome = leader.Run(leader.Publish({"t", "a", {}}, {{"f", "bytes"}}));
  DEED_CHECK(outcome.ok());
  return {leader, outcome->parts.at(0).version};
}

// Fields: the message of a peer request, and its payload. After the request, the pool must still
// be readable, and the leader must still commit.
Status FuzzPeerRequest(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 2);
  sim::Cluster cluster({.latency = kExpressLatency});
  sim::SimNode& leader = StartLeaderWithPart(cluster).first;
  sim::SimTransport peer(cluster.network(), cluster.runtime(), "peer");
  const auto call = [&](std::string request) {
    const TimePoint deadline = cluster.scheduler().GetTime() + kTimeout;
    return cluster.runtime().Run(peer.Call("leader", Cord(std::move(request)), deadline));
  };
  // Concatenated messages parse as their union. The leader finds itself in its pool (S25).
  pb::Request identities;
  *identities.mutable_caller() = leader.core().components().verifier.DescribeCaller();
  identities.set_callee_process_id(identities.caller().id());
  const std::string message = fields[0] + identities.SerializeAsString();
  std::string size_field;
  AppendBigEndian(message.size(), 4, size_field);
  std::ignore = call(std::string(input));
  DEED_ASSIGN_OR_RETURN(const Cord reply_bytes, call(size_field + message + fields[1]));

  const Result<Outcome> outcome = leader.Run(leader.Publish({"t", "a", {}, {}, true}, {}));
  DEED_CHECK(outcome.ok() && outcome->kind == OutcomeKind::kCommitted);
  LogTailCache tails(leader.pool());
  ReplicaLoader loader(leader.pool(), tails, ShardId("t"));
  DEED_CHECK(leader.Run(loader.Refresh(kNoDeadline)).ok());
  pb::Reply reply;
  DEED_CHECK(reply.ParseFromString(std::string(reply_bytes)));
  return reply.code() == pb::Reply::UNVERIFIED ? Status(StatusCode::kUnavailable, "unverified")
                                               : GetReplyError(reply);
}

Seeds CreatePeerRequestSeeds() {
  const std::string source = R"( source_namespace: "t" source_name: "a" )";
  const std::string target = R"( target_namespace: "t" target_name: "b" )";
  const std::string upload = R"( has_upload: true content { size: 1 spans { size: 5 }
                                 files: "\n\7\n\1g\22\2\20\1" } )";
  sim::Cluster cluster({.latency = kExpressLatency});
  const std::string version = absl::StrCat("\"", StartLeaderWithPart(cluster).second, "\"");
  std::vector<std::string> bodies = {
      R"(resolve { name: "a" })", R"(resolve { name: "a" version: )" + version + " }",
      "release_term: 1", R"(list { prefix: "a" limit: 2 delimiter: "/" })",
      R"(find_operation_id: "0123456789abcdef")"};
  for (const std::string& mutation :
       {target + upload + R"(attributes { key: "k" value: "v" })", "type: REMOVE" + source,
        absl::StrCat("type: CLONE", source, target, upload, R"(remove_paths: "f" if_version: )",
                     version),
        "type: RENAME" + source + R"(target_namespace: "u" target_name: "b")",
        R"(type: CONCATENATE source_namespace: "t" sources { name: "a" })" + target,
        std::string(R"(type: SNAPSHOT source_namespace: "s" target_namespace: "t")")}) {
    bodies.push_back(R"(execute { operation_id: "0123456789abcdef" owner: "o" mutations { )" +
                     mutation + " } }");
  }
  Seeds seeds;
  for (const std::string& body : bodies) {
    seeds.push_back(JoinFields(
        {EncodeText(R"(namespace_name: "t" timeout_ms: 500 )" + body, pb::Request()), "bytes"}));
  }
  return seeds;
}

}  // namespace

std::vector<Target> GetPoolTargets() {
  return {{"loader", FuzzLoader, CreateLoaderSeeds},
          {"index", FuzzIndex, CreateIndexSeeds},
          {"peer_request", FuzzPeerRequest, CreatePeerRequestSeeds}};
}

}  // namespace deed::fuzz
