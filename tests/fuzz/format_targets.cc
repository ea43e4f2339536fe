// Targets for the stored formats that are decoded without I/O.
#include <algorithm>
#include <memory>
#include <tuple>

#include "attempt/attempt.h"
#include "catalog/file_list.h"
#include "catalog/manifest.h"
#include "catalog/namespace_state.h"
#include "catalog/queries.h"
#include "catalog/receipt_run.h"
#include "catalog/receipt_run_builder.h"
#include "data/blocks.h"
#include "data/extent_reader.h"
#include "deed/limits.h"
#include "format/control.pb.h"
#include "format/keys.h"
#include "gc/index_root.h"
#include "repack/span_relocation.h"
#include "tests/catalog/snapshot_pieces.h"
#include "tests/fuzz/fuzz_target.h"

namespace deed::fuzz {
namespace {

// Reads the input as a whole object, and as the metadata of a register.
Status FuzzEnvelope(std::string_view input) {
  Attempt attempt = Attempt::Create("key", {ObjectKind::kRegister}, {});
  attempt.revision = 2;
  attempt.request.if_match.emplace();
  const Cord object = EncodeObject({ObjectKind::kRegister, std::string(input)}, {{1}});
  DEED_CHECK(*DecodeMetadata(object, *DecodeTrailer(object)) == input);
  const bool is_register = ClassifyReadBack(attempt, {.body = object}).ok();
  return is_register ? Status()
                     : ClassifyReadBack(attempt, {.body = Cord(ToAbslView(input))}).status();
}

Seeds CreateEnvelopeSeeds() {
  const std::string metadata = EncodeText(
      R"(revision: 4 earlier_attempt_ids: ["0123456789abcdef", "fedcba9876543210"] value: "v")",
      pb::Register());
  return {metadata,
          std::string(EncodeObject({ObjectKind::kRegister, metadata, Cord("payload")}, {{1}}))};
}

// Each parser accepts only the text that its formatter produces.
Status FuzzKeys(std::string_view input) {
  const std::optional<ObjectId> parsed = ObjectId::ParseKey(input);
  const std::optional<ObjectId> decoded = ObjectId::Decode(input);
  const std::optional<std::string> namespace_name = ParseBindingKey(input);
  const std::optional<pb::CollectorObject> collector_object = ParseCollectorKey(input);
  DEED_CHECK(!parsed || parsed->ToKey() == input);
  DEED_CHECK(!decoded || ObjectId::ParseKey(decoded->ToKey()) == decoded);
  DEED_CHECK(!namespace_name || GetBindingKey(*namespace_name) == input);
  DEED_CHECK(!collector_object || GetCollectorKey(*collector_object) == input);
  DEED_CHECK(input.empty() || ParseBindingKey(GetBindingKey(input)) == input);
  return RequireAccepted(parsed || decoded || namespace_name || collector_object);
}

Seeds CreateKeySeeds() {
  Seeds seeds = {GetBindingKey("a/b é"), "gc/000000000001-" + std::string(32, 'a')};
  for (const ObjectId& id : {ObjectId::ForSegment({1}, 2), ObjectId::ForCheckpoint({1}, 2),
                             ObjectId::ForPack(1, {}), ObjectId::ForBlob({}, 1)}) {
    seeds.insert(seeds.end(), {id.encoded(), id.ToKey()});
  }
  return seeds;
}

Status FuzzOperationId(std::string_view input) {
  DEED_ASSIGN_OR_RETURN(const OperationId id, OperationId::Parse(input));
  DEED_CHECK(*OperationId::Parse(id.ToString()) == id);
  DEED_CHECK(OperationId::Derive(id.GetTimestampMs(), input).GetKeyDigest().has_value());
  return {};
}

Seeds CreateOperationIdSeeds() {
  return {OperationId::Create(1, {}).ToString(), OperationId::Derive(2, "key").ToString()};
}

// Fields: the extent's size, the offset and the length of a read, and a patch with its offset.
Status FuzzBlocks(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 5);
  const auto get_number = [&](size_t index) { return ParseBigEndian(fields[index].substr(0, 3)); };
  std::string content(1 + get_number(0) % (3 * kBlockBytes), 'x');
  for (size_t offset = 0; offset < content.size(); offset += 997) {
    content[offset] = static_cast<char>(offset);
  }
  ExtentBuilder builder;
  builder.Append(content);
  const EncodedExtent extent = builder.Finish();
  BlockRange range{extent.hash, extent.size, get_number(1) % extent.size};
  range.length = 1 + get_number(2) % (extent.size - range.offset);
  const std::string intact(extent.stored_bytes.Subcord(
      range.GetStoredBegin(), range.GetStoredEnd() - range.GetStoredBegin()));
  std::string blocks = intact;
  blocks.replace(get_number(3) % blocks.size(), fields[4].size(), fields[4]);
  std::string output(range.length, '\0');
  const Status status = DecodeBlocks(range, Cord(blocks), output);
  DEED_CHECK(blocks != intact ||
             (status.ok() && output == content.substr(range.offset, range.length)));
  return status.ok() ? RequireAccepted(!fields[1].empty()) : status;
}

Seeds CreateBlockSeeds() {
  return {JoinFields({"a", "b", "c"}), JoinFields({"\2ab", "ab", "\1ab"})};
}

// Fields: a pb::Content, and its pb::FileList.
Status FuzzManifest(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 2);
  pb::Change change;
  pb::Content& content = *change.add_added()->mutable_content();
  DEED_RETURN_IF_ERROR(ParseMessage(fields[0], content));
  content.set_files(fields[1]);
  NamespaceState state;
  DEED_RETURN_IF_ERROR(state.Apply(change, {}));
  DEED_ASSIGN_OR_RETURN(const pb::FileList files, DecodeFiles(content));
  for (const pb::File& file : files.files()) {
    for (const pb::Extent& extent : file.extents()) {
      DEED_ASSIGN_OR_RETURN(const LocatedExtent located, LocateExtent(extent, content.spans()));
      // Readers allocate `size` bytes, and add it to the offset.
      DEED_CHECK(located.size <= kMaxReadBytes && located.object_offset < uint64_t{1} << 62);
    }
  }
  if (!content.spans().empty()) {
    MeasureUsage({content.spans(0).object_id()}, {{"namespace", state.FindPart("")}});
  }
  std::ignore = DeriveContent(content, content, {"a"});
  return ConcatenateContents({&content, &content}).status();
}

Seeds CreateManifestSeeds() {
  pb::FileList wide_list;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    pb::File& file = *wide_list.add_files();
    file.set_path(std::string(1, letter));
    file.add_extents()->set_hash(std::string(32, letter));
    file.mutable_extents(0)->set_size(1);
  }
  return {
      JoinFields({EncodeText(R"(spans { object_id: "s0123456789abcd" size: 100 })", pb::Content()),
                  EncodeFileList(wide_list)}),
      JoinFields(
          {EncodeText(R"(size: 30 spans { object_id: "s0123456789abcd" offset: 4 size: 100 })",
                      pb::Content()),
           EncodeText(
               R"(files { path: "a" extents { hash: "0123456789abcdef0123456789abcdef" size: 10 }
                             extents { size: 20 offset: 14 file_offset: 10 } }
                     files { path: "b/c" })",
               pb::FileList())})};
}

// Fields: a pb::SnapshotPiece, and a pb::Change to apply to it.
Status FuzzSnapshot(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 2);
  pb::SnapshotPiece piece;
  pb::Change change;
  DEED_RETURN_IF_ERROR(ParseMessage(fields[0], piece));
  DEED_RETURN_IF_ERROR(ParseMessage(fields[1], change));
  NamespaceState state;
  DEED_RETURN_IF_ERROR(state.LoadPiece(DecodedPiece(piece)));
  DEED_RETURN_IF_ERROR(state.Apply(change, {}));
  NamespaceState reloaded;
  for (const std::string& bytes : EncodePieces(state.TakeSnapshot())) {
    pb::SnapshotPiece encoded;
    DEED_CHECK(encoded.ParseFromString(bytes) && reloaded.LoadPiece(DecodedPiece(encoded)).ok());
  }
  for (const pb::ReceiptBlock& block : piece.receipt_blocks()) {
    const std::string_view ids = block.operation_ids();
    DEED_RETURN_IF_ERROR(GetReplyError(FindOutcome(reloaded, ids.substr(0, 16))));
    DEED_RETURN_IF_ERROR(GetReplyError(FindOutcome(reloaded, ids.substr(ids.size() - 16))));
  }
  return GetReplyError(FindOutcome(reloaded, change.receipt().operation_id()));
}

Seeds CreateSnapshotSeeds() {
  pb::SnapshotPiece piece;
  // A zstd frame that stores a ReceiptList of two receipts as a raw block.
  piece.add_receipt_blocks()->set_compressed_receipts(
      "\x28\xb5\x2f\xfd\x20\x08\x41\0\0"
      "\x0a\x02\x20\x01\x0a\x02\x20\x02",
      17);
  piece.mutable_receipt_blocks(0)->set_operation_ids("0123456789abcdef1123456789abcdef");
  const std::string part = R"({ name: "a" version { term: 1 index: 1 } content { size: 1 } })";
  const std::string other_fields =
      EncodeText("parts " + part + R"( last_index: 1 receipts { operation_id: "2123456789abcdef" }
      replaced_versions { indexes: 1 } horizon { horizon_ms: 1 service_times_ms: 2 })",
                 pb::SnapshotPiece());
  const std::string change =
      EncodeText("removed " + part + R"( added { name: "b" version { index: 2 } } last_index: 2
      receipt { operation_id: "3123456789abcdef" } horizon { horizon_ms: 2 })",
                 pb::Change());
  return {JoinFields({piece.SerializeAsString() + other_fields, change})};
}

// The input is the only block of a run, and the index of that run.
Status FuzzReceiptRun(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 2);
  const auto block = std::make_shared<pb::ReceiptBlock>();
  pb::ReceiptRun run;
  run.set_index_size(fields[1].size());
  run.mutable_span()->set_size(fields[0].size() + fields[1].size());
  pb::ReceiptRunIndex index;
  DEED_RETURN_IF_ERROR(DecodeRunRange(run, fields[0], *block));
  DEED_RETURN_IF_ERROR(DecodeRunRange(run, fields[1], index));
  const RunRange range = FindBlockRange(run, index, GetLastId(*block)).value_or(RunRange());
  DEED_CHECK(range.offset + range.size <= fields[0].size());
  DEED_ASSIGN_OR_RETURN(const auto rebuilt, BuildReceiptRuns({.blocks = {block}}, {}, {}, {}));
  for (const BuiltReceiptRun& built : rebuilt) {
    DEED_CHECK(DecodeReceiptRun(built.run, built.bytes).ok());
  }
  return {};
}

Seeds CreateReceiptRunSeeds() {
  pb::Receipt receipt;
  receipt.set_operation_id(std::string(ViewBytes(OperationId::Derive(1, "key").bytes)));
  const BuiltReceiptRun built =
      BuildReceiptRuns({.recent = {receipt.SerializeAsString()}}, {}, {}, {})->front();
  const size_t offset = GetIndexRange(built.run).offset;
  return {JoinFields({built.bytes.substr(0, offset), built.bytes.substr(offset)})};
}

}  // namespace

std::vector<Target> GetFormatTargets() {
  return {{"envelope", FuzzEnvelope, CreateEnvelopeSeeds},
          {"keys", FuzzKeys, CreateKeySeeds},
          {"operation_id", FuzzOperationId, CreateOperationIdSeeds},
          {"blocks", FuzzBlocks, CreateBlockSeeds},
          {"manifest", FuzzManifest, CreateManifestSeeds},
          {"receipt_run", FuzzReceiptRun, CreateReceiptRunSeeds},
          {"snapshot", FuzzSnapshot, CreateSnapshotSeeds}};
}

}  // namespace deed::fuzz
