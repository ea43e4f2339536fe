#include "extensions/duckdb/temporary_commit.h"

#include "duckdb/common/exception/transaction_exception.hpp"
#include "duckdb/storage/data_table.hpp"
#include "duckdb/transaction/duck_transaction.hpp"
#include "duckdb/transaction/local_storage.hpp"

namespace duckdb::deedstore {
namespace {

using ModifiedTables = reference_map_t<DataTable, shared_ptr<DataTable>>;

// DuckDB has no accessor for these tables. An explicit instantiation may name a private member.
const ModifiedTables& GetModifiedTables(const DuckTransaction& transaction);

template <ModifiedTables DuckTransaction::* kMember>
struct ModifiedTablesAccessor {
  friend const ModifiedTables& GetModifiedTables(const DuckTransaction& transaction) {
    return transaction.*kMember;
  }
};
template struct ModifiedTablesAccessor<&DuckTransaction::modified_tables>;

}  // namespace

void PrepareTemporaryCommit(Transaction& temporary) {
  auto& transaction = temporary.Cast<DuckTransaction>();
  // This first step of DuckDB's commit moves the inserted rows into their tables and indexes. The
  // rows stay uncommitted. The second step fails only for a table that has been altered.
  transaction.GetLocalStorage().Commit(/*commit_state=*/nullptr);
  for (const auto& [key, table] : GetModifiedTables(transaction)) {
    if (!table->IsMainTable()) {
      throw TransactionException(
          "Nothing was committed, because DuckDB cannot commit a transaction that alters the "
          "temporary table \"%s\" after it has changed its rows",
          table->GetTableName());
    }
  }
}

}  // namespace duckdb::deedstore
