// One server's access to a table of integers that any number of servers share.
#pragma once

#include <string>
#include <vector>

#include "deed/node.h"
#include "table_follower.h"

namespace shared_table {

// The methods are thread-safe. Rows are text: each value is followed by a space.
class Table {
 public:
  // `node` and `follower` must outlive the table.
  Table(deed::Node& node, const TableFollower& follower, std::string name, std::string server_id);

  // Sets the shard key, unless the table has properties.
  deed::Status Create();

  deed::Result<deed::OutcomeKind> InsertRows(const std::string& rows);

  // Replaces some small parts with one, if there are enough.
  deed::Status MergeParts();

  // Returns the rows of the revision that this server has followed to. It may lag behind commits.
  deed::Result<std::string> SelectRows();

  // Returns the rows of one instant during the call, which may outlast the retention period.
  deed::Result<std::string> ExportRows();

 private:
  deed::Result<deed::OutcomeKind> CommitPart(const std::string& rows,
                                             const std::vector<deed::PartInfo>& sources);
  std::vector<deed::PartInfo> ChooseMergeSources() const;
  deed::Result<std::string> ReadView(const deed::View& view);
  // Reads `parts` in batches. If `view` is set, renews it before each batch.
  deed::Result<std::string> ReadRows(const std::vector<deed::PartInfo>& parts,
                                     const deed::View* view = nullptr);
  deed::Status AppendBatch(std::vector<deed::PartSelector> selectors, std::string& rows);

  deed::Node& node_;
  const TableFollower& follower_;
  const std::string name_;
  const std::string server_id_;
};

}  // namespace shared_table
