#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "deed/part.h"
#include "deed/view.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// Reads the progress that version 0.4 has stored: one record for each revision, target and prefix,
// with the last processed name. The name of a record is a digest of those fields.
class LegacyRestoreRecords {
 public:
  static Task<Result<LegacyRestoreRecords>> Load(Runtime& runtime, NodeCore& core,
                                                 RestoreRequest request);

  // Returns true if a request with the same key has committed a transaction.
  bool HasCall() const;
  // See RestoreRecord::FindEarlierPoint.
  std::optional<RestoreReport> FindEarlierPoint() const;
  // Returns the first of the sorted `names` that a restore of the same state has processed. It
  // hashes each distinct prefix of the names, so call it on a worker.
  std::optional<std::string> FindProcessedName(const std::string& selector,
                                               const std::string& revision,
                                               const std::vector<std::string>& names) const;

  bool is_empty() const { return records_->empty(); }

 private:
  using RecordMap = std::map<std::string, Attributes>;

  const Attributes* FindRecord(std::string_view state, std::string_view start_after,
                               std::string_view prefix) const;
  // Returns a bound of the names that the restores with exactly this prefix have processed.
  std::string FindLastName(const std::string& selector, const std::string& revision,
                           std::string_view prefix) const;

  std::string pool_id_;
  RestoreRequest request_;
  std::shared_ptr<RecordMap> records_ = std::make_shared<RecordMap>();
};

}  // namespace deed
