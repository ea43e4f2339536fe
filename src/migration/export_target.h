// The output of one process of an export, with the state from which a later run continues.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "copy/plain_part.h"
#include "server/json.h"
#include "server/tar/file_sink.h"

namespace deed {

// What earlier runs have written.
struct ExportIndexState {
  bool is_finished = false;
  uint64_t part_count = 0;
  std::string last_name = {};
};

struct ExportedPart {
  PlainPart part;
  bool is_written = false;  // Otherwise HasPart was true.
};

class ExportedPartWriter : public FileSink {
 public:
  virtual Status Finish() = 0;
};

// Invariant: each part in the index is durable. The index has a prefix of the share's parts, so a
// later run continues after it.
//
// Every method may block, so the export calls them on workers. Only HasPart and the writing of
// parts run concurrently with other calls.
class ExportTarget {
 public:
  virtual ~ExportTarget() = default;

  // Returns nullopt if no process has stored the settings.
  virtual Result<std::optional<Json>> FindSettings() const = 0;
  // Stores `settings` unless the export has some, and returns those that it has afterwards.
  virtual Result<Json> CreateSettings(const Json& settings) = 0;

  // Reads the index of earlier runs, and removes their incomplete files. Fails if an indexed file
  // is missing. Call it before the methods below, once the settings are known to be those of this
  // run.
  virtual Result<ExportIndexState> LoadIndex(std::string export_id) = 0;
  // Passes the parts of the finished index to `visit`.
  virtual Status VisitFinishedIndex(const std::function<Status(PlainPart)>& visit) const = 0;

  // Returns true if the location of `part` has exactly its files, as after an interrupted run.
  virtual bool HasPart(const PlainPart& part) const = 0;
  // The files get their location only in ExtendIndex.
  virtual Result<std::shared_ptr<ExportedPartWriter>> CreatePartWriter(PlainPart part) = 0;

  // Makes `parts` durable, moves each to its location or else to its escaped location, and then
  // appends them to the index.
  virtual Status ExtendIndex(std::vector<ExportedPart> parts) = 0;
  virtual Status FinishIndex() = 0;
};

}  // namespace deed
