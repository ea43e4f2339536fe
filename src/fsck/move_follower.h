// Finds in the logs the parts that change their name or their shard during a check (S155).
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/namespace_state.h"
#include "format/shards.pb.h"
#include "fsck/fsck_context.h"

namespace deed {

// Returns the parts that `change` binds or stages and that may have had another name or shard. It
// omits the inserts of one shard, so that a check does not read all that is published meanwhile.
std::vector<const pb::Part*> ListMovedParts(const pb::Change& change);

// What a committed transaction has passed to one shard.
struct Move {
  std::string shard_name;
  std::vector<PartPointer> parts = {};
  pb::RunSet runs = {};
};

// Each part of a move was bound, or staged by a committed try, at some time after Start.
class MoveFollower {
 public:
  explicit MoveFollower(FsckContext& context) : context_(context) {}

  // Reads the ends of the logs, and adds the shards that they name to `shard_names`.
  Task<Status> Start(std::set<std::string>& shard_names);

  // Queues the moves up to the current ends of the logs. Can be repeated after an error. Fails with
  // kMissingObject or kCorrupt if the collector has deleted an unread segment or root.
  Task<Status> Poll();

  // Records the intents of a shard that was loaded after Start, since they may precede it.
  Task<Status> AddIntents(const std::string& shard_name, const NamespaceState& state);

  std::deque<Move>& moves() { return moves_; }

 private:
  struct FollowedLog {
    std::shared_ptr<LogTail> tail;  // Null once the log is sealed and read whole.
    uint64_t position = 0;
    std::vector<SegmentPointer> unfinished_segments = {};  // Their last record continues.
  };
  using LogVisitor = std::function<Task<Status>(LogId, FollowedLog&, const LogView&)>;

  Task<Status> AddLogsOfNewCuts(std::set<LogId>& logs);
  Task<Status> VisitLogs(LogVisitor visit);
  Task<Status> ReadSegments(LogId log, FollowedLog& followed, const LogView& view);
  Status AddSegment(SegmentPointer segment, FollowedLog& followed);
  Status AddChange(const pb::Change& change);
  void QueueCommittedMoves();

  FsckContext& context_;
  std::map<LogId, FollowedLog> logs_;
  std::optional<uint64_t> followed_round_;  // Logs that ended by its cut are followed or older.
  // By try id and shard. The runs of an aborted try may list parts that were collected since.
  std::map<std::pair<uint64_t, std::string>, Move> prepared_moves_;
  std::set<uint64_t> committed_try_ids_;
  std::deque<Move> moves_;
};

}  // namespace deed
