#include "replica/marker_snapshot.h"

#include <optional>
#include <string>
#include <utility>

#include "attempt/reader.h"
#include "catalog/snapshot_encoder.h"
#include "catalog/view_parts.h"
#include "format/compression.h"
#include "format/keys.h"
#include "runtime/offload.h"

namespace deed {
namespace {

// Decoding this many compressed bytes takes about a millisecond.
constexpr size_t kMaxInlineMarkerBytes = size_t{32} << 10;

Status ApplyFrame(const std::string& frame, ShardReplica& replica) {
  const std::optional<std::string> bytes = Decompress(frame);
  if (!bytes) {
    return MakeError(StatusCode::kCorrupt, "corrupt marker: its snapshot does not decompress");
  }
  pb::SnapshotPiece piece;
  DEED_RETURN_IF_ERROR(ParseMessage(*bytes, piece));
  return replica.ApplyPiece(DecodedPiece(std::move(piece)));
}

}  // namespace

pb::BindingMarker EncodeMarker(uint64_t term, NamespaceSnapshot snapshot, size_t piece_bytes) {
  pb::BindingMarker marker;
  marker.set_term(term);
  for (SnapshotEncoder encoder(std::move(snapshot)); !encoder.is_finished();) {
    marker.add_snapshot(Compress(encoder.EncodePiece(piece_bytes)));
  }
  return marker;
}

Task<Result<ShardReplica>> DecodeMarker(Runtime& runtime, ShardId shard, pb::BindingMarker marker) {
  DEED_CHECK(!marker.snapshot().empty());
  const bool is_large = marker.ByteSizeLong() > kMaxInlineMarkerBytes;
  auto decode = [shard = std::move(shard), marker = std::move(marker)]() -> Result<ShardReplica> {
    ShardReplica replica(shard);
    replica.Reset(marker.term());
    for (const std::string& frame : marker.snapshot()) {
      if (const Status status = ApplyFrame(frame, replica); !status.ok()) {
        return AddContext(status, GetBindingMarkerKey(shard.namespace_name()));
      }
    }
    if (!HasRetainedParts(replica.state().part_table())) {  // S36: its parts fill their objects.
      DecodedPiece piece;
      piece.other_fields.mutable_erasure()->set_erased_epoch(kUnboundedEpoch);
      DEED_RETURN_IF_ERROR(replica.ApplyPiece(std::move(piece)));
    }
    replica.PassCheckpoint(0, /*is_released=*/true);
    return replica;
  };
  co_return co_await RunOnWorkerIf(is_large, runtime, std::move(decode));
}

}  // namespace deed
