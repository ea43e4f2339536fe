#include "routing/writes/overlapping_drops.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/mutated_namespaces.h"

namespace deed {

Status ResolveOverlappingDrops(pb::Operation& operation) {
  std::vector<pb::Mutation*> drops;
  for (pb::Mutation& mutation : *operation.mutable_mutations()) {
    if (IsDrop(mutation)) {
      drops.push_back(&mutation);
    }
  }
  // The drops within a prefix directly follow the drop of that prefix.
  std::ranges::sort(drops, {}, [](const pb::Mutation* drop) {
    return std::tuple<std::string_view, std::string_view, bool>(
        drop->source_namespace(), drop->source_name(), !drop->is_permanent());
  });
  const pb::Mutation* outer = nullptr;
  for (pb::Mutation* drop : drops) {
    if (outer == nullptr || drop->source_namespace() != outer->source_namespace() ||
        !drop->source_name().starts_with(outer->source_name())) {
      outer = drop;
    } else if (outer->is_permanent()) {
      drop->set_is_permanent(true);
    } else if (drop->is_permanent()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the undo of the drop of prefix {} in namespace {} would bring back the "
                       "permanently dropped prefix {}; commit the permanent drop first, in a "
                       "transaction of its own",
                       QuoteText(outer->source_name()), QuoteText(drop->source_namespace()),
                       QuoteText(drop->source_name()));
    }
  }
  return {};
}

}  // namespace deed
