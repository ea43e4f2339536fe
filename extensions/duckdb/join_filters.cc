#include "extensions/duckdb/join_filters.h"

#include <vector>

#include "duckdb/planner/operator/logical_comparison_join.hpp"
#include "duckdb/planner/operator/logical_distinct.hpp"
#include "duckdb/planner/operator/logical_get.hpp"
#include "extensions/duckdb/table_scan.h"

namespace duckdb::deedstore {
namespace {

bool IsRowLimit(const LogicalOperator& plan) {
  return plan.type == LogicalOperatorType::LOGICAL_LIMIT ||
         plan.type == LogicalOperatorType::LOGICAL_TOP_N ||
         (plan.type == LogicalOperatorType::LOGICAL_DISTINCT &&
          plan.Cast<LogicalDistinct>().distinct_type == DistinctType::DISTINCT_ON);
}

void RemoveLimitedTargets(const LogicalOperator& plan, bool is_below_limit,
                          JoinFilterPushdownInfo& pushdown) {
  if (plan.type == LogicalOperatorType::LOGICAL_GET && is_below_limit) {
    const auto& scan = plan.Cast<LogicalGet>();
    std::erase_if(pushdown.probe_info, [&](const JoinFilterPushdownFilter& target) {
      return scan.function.name == kScanFunctionName &&
             target.dynamic_filters == scan.dynamic_filters;
    });
  }
  for (const auto& child : plan.children) {
    RemoveLimitedTargets(*child, is_below_limit || IsRowLimit(plan), pushdown);
  }
}

}  // namespace

void RemoveJoinFiltersBelowLimits(OptimizerExtensionInput& input,
                                  unique_ptr<LogicalOperator>& plan) {
  if (plan->type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
    if (const auto& pushdown = plan->Cast<LogicalComparisonJoin>().filter_pushdown) {
      RemoveLimitedTargets(*plan, /*is_below_limit=*/false, *pushdown);
    }
  }
  for (auto& child : plan->children) {
    RemoveJoinFiltersBelowLimits(input, child);
  }
}

}  // namespace duckdb::deedstore
