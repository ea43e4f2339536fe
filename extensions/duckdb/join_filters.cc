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

void RemoveUnsafeTargets(const LogicalOperator& plan, bool is_filter_unsafe,
                         JoinFilterPushdownInfo& pushdown) {
  if (plan.type == LogicalOperatorType::LOGICAL_GET && is_filter_unsafe) {
    const auto& scan = plan.Cast<LogicalGet>();
    std::erase_if(pushdown.probe_info, [&](const JoinFilterPushdownFilter& target) {
      return scan.function.name == kScanFunctionName &&
             target.dynamic_filters == scan.dynamic_filters;
    });
  }
  for (const auto& child : plan.children) {
    RemoveUnsafeTargets(*child, is_filter_unsafe || IsRowLimit(plan), pushdown);
  }
}

void RemoveUnsafeFilters(LogicalOperator& plan, bool is_in_recursion) {
  if (plan.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
    if (const auto& pushdown = plan.Cast<LogicalComparisonJoin>().filter_pushdown) {
      RemoveUnsafeTargets(plan, is_in_recursion, *pushdown);
    }
  }
  for (auto& child : plan.children) {
    RemoveUnsafeFilters(*child,
                        is_in_recursion || plan.type == LogicalOperatorType::LOGICAL_RECURSIVE_CTE);
  }
}

}  // namespace

void RemoveUnsafeJoinFilters(OptimizerExtensionInput& /*input*/,
                             unique_ptr<LogicalOperator>& plan) {
  RemoveUnsafeFilters(*plan, /*is_in_recursion=*/false);
}

}  // namespace duckdb::deedstore
