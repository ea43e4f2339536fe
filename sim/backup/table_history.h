#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "sim/backup/pool_content.h"

namespace deed::sim {

// The number of transactions that a state of each table includes.
using TablePositions = std::map<std::string, size_t>;

// All states that the tables of one sequential writer have had.
class TableHistory {
 public:
  explicit TableHistory(const std::vector<std::string>& table_names);

  // Call it before the commit, with the next content of each table that the transaction changes.
  void BeginTransaction(const PoolContent& changes);
  // A transaction that was refused leaves no state.
  void EndTransaction(bool is_committed);

  const NamespaceContent& GetLatestContent(const std::string& table_name) const;
  const TablePositions& acknowledged_positions() const { return acknowledged_positions_; }

  // Returns the least positions from `min_positions` on at which those tables had `content`. With
  // `is_atomic`, they also divide no transaction. Fails if there are none.
  Result<TablePositions> FindPositions(PoolContent content, TablePositions min_positions,
                                       bool is_atomic) const;

 private:
  struct State {
    NamespaceContent content;
    TablePositions transaction_positions;  // Of all tables that its transaction has changed.
  };

  std::map<std::string, std::vector<State>> states_;
  TablePositions acknowledged_positions_;
};

}  // namespace deed::sim
