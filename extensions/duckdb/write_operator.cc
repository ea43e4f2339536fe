#include "extensions/duckdb/write_operator.h"

#include <memory>
#include <mutex>
#include <utility>

#include "duckdb/execution/expression_executor.hpp"
#include "extensions/duckdb/appender_guard.h"
#include "extensions/duckdb/deleted_rows.h"
#include "extensions/duckdb/pool_catalog.h"
#include "extensions/duckdb/row_writer.h"

namespace duckdb::deedstore {
namespace {

struct StatementState : GlobalSinkState {
  std::shared_ptr<const TableDefinition> definition;
  std::mutex mutex;
  std::unique_ptr<DeletedRows> deleted_rows;
  DataParts added_parts;
  idx_t row_count = 0;
};

struct ThreadState : LocalSinkState {
  explicit ThreadState(ClientContext& context) : executor(context) {}

  ExpressionExecutor executor;
  DataChunk new_rows;
  std::unique_ptr<RowWriter> writer;
  idx_t row_count = 0;
};

class WriteOperator : public PhysicalOperator {
 public:
  WriteOperator(PhysicalPlan& physical_plan, WritePlan plan)
      : PhysicalOperator(physical_plan, PhysicalOperatorType::EXTENSION, {LogicalType::BIGINT}, 1),
        plan_(std::move(plan)) {}

  string GetName() const override { return "DEED_WRITE"; }
  bool IsSink() const override { return true; }
  bool IsSource() const override { return true; }
  bool ParallelSink() const override { return true; }

  unique_ptr<GlobalSinkState> GetGlobalSinkState(ClientContext& context) const override {
    auto state = make_uniq<StatementState>();
    state->definition =
        plan_.new_table ? std::make_shared<const TableDefinition>(
                              GetCatalog().schema().DefineTable(context, plan_.new_table->Base()))
                        : plan_.table->definition();
    if (!plan_.row_id_indexes.empty()) {
      state->deleted_rows = std::make_unique<DeletedRows>(*plan_.table);
    }
    return state;
  }

  unique_ptr<LocalSinkState> GetLocalSinkState(ExecutionContext& context) const override {
    auto state = make_uniq<ThreadState>(context.client);
    if (plan_.new_values.empty()) {
      return state;
    }
    const TableDefinition& definition = *sink_state->Cast<StatementState>().definition;
    for (const auto& value : plan_.new_values) {
      state->executor.AddExpression(*value);
    }
    state->new_rows.Initialize(context.client, definition.GetTypes());
    state->writer = std::make_unique<RowWriter>(context.client, GetCatalog().pool(), definition,
                                                !context.client.transaction.IsAutoCommit());
    return state;
  }

  SinkResultType Sink(ExecutionContext& /*context*/, DataChunk& chunk,
                      OperatorSinkInput& input) const override {
    auto& statement = input.global_state.Cast<StatementState>();
    auto& thread = input.local_state.Cast<ThreadState>();
    DataChunk rows;
    rows.InitializeEmpty(chunk.GetTypes());
    rows.Reference(chunk);
    if (statement.deleted_rows) {
      const std::lock_guard lock(statement.mutex);
      statement.deleted_rows->AddRows(rows, plan_.row_id_indexes[0], plan_.row_id_indexes[1]);
    }
    thread.row_count += rows.size();
    if (thread.writer && rows.size() > 0) {
      thread.new_rows.Reset();
      thread.executor.Execute(rows, thread.new_rows);
      thread.writer->AppendRows(thread.new_rows);
    }
    return SinkResultType::NEED_MORE_INPUT;
  }

  SinkCombineResultType Combine(ExecutionContext& /*context*/,
                                OperatorSinkCombineInput& input) const override {
    auto& statement = input.global_state.Cast<StatementState>();
    auto& thread = input.local_state.Cast<ThreadState>();
    const DataParts parts = thread.writer ? thread.writer->FinishParts() : DataParts();
    const std::lock_guard lock(statement.mutex);
    statement.added_parts.insert(statement.added_parts.end(), parts.begin(), parts.end());
    statement.row_count += thread.row_count;
    return SinkCombineResultType::FINISHED;
  }

  SinkFinalizeType Finalize(Pipeline& /*pipeline*/, Event& /*event*/, ClientContext& context,
                            OperatorSinkFinalizeInput& input) const override {
    auto& statement = input.global_state.Cast<StatementState>();
    if (statement.deleted_rows) {
      statement.deleted_rows->RewriteAffectedParts(context);
    }
    // The input may read the table that the new one replaces, so that is dropped only now.
    const TableEntry* table =
        plan_.new_table ? GetCatalog().schema().PublishTable(context, *statement.definition,
                                                             plan_.new_table->Base().on_conflict)
                        : plan_.table;
    if (table != nullptr) {
      table->transaction().ReplaceParts(*table, {}, std::exchange(statement.added_parts, {}));
      table->transaction().MergeSmallParts(*table);
      table->transaction().FinishAppenderFlush();
    }
    return SinkFinalizeType::READY;
  }

  SourceResultType GetData(ExecutionContext& /*context*/, DataChunk& chunk,
                           OperatorSourceInput& /*input*/) const override {
    const idx_t row_count = sink_state->Cast<StatementState>().row_count;
    chunk.SetValue(0, 0, Value::BIGINT(NumericCast<int64_t>(row_count)));
    chunk.SetCardinality(1);
    return SourceResultType::FINISHED;
  }

 private:
  PoolCatalog& GetCatalog() const {
    return (plan_.new_table ? plan_.new_table->schema.catalog : plan_.table->catalog)
        .Cast<PoolCatalog>();
  }

  WritePlan plan_;
};

}  // namespace

PhysicalOperator& CreateWriteOperator(ClientContext& context, PhysicalPlanGenerator& planner,
                                      WritePlan plan, PhysicalOperator& input) {
  CheckAppenderInput(context, input);
  CheckShellImport(context);
  PhysicalOperator& write = planner.Make<WriteOperator>(std::move(plan));
  write.children.push_back(input);
  return write;
}

}  // namespace duckdb::deedstore
