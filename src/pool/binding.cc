#include "pool/binding.h"

#include <utility>

#include "base/errors.h"

namespace deed {

Task<Result<BindingRevision>> ReadBinding(PoolAccess& pool, ShardId shard, TimePoint deadline) {
  const std::string key = GetBindingKey(shard.namespace_name());
  DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding,
                           co_await ReadRegister<pb::Binding>(pool, key, deadline));
  uint64_t expected_term = GetOldestTermNumber(binding.value);
  bool is_valid = !binding.exists() || expected_term > 0;
  for (const pb::Binding::Term& term : binding.value.terms()) {
    is_valid = is_valid && term.term() == expected_term && expected_term < UINT64_MAX;
    ++expected_term;
  }
  if (!is_valid) {
    co_return MakeError(StatusCode::kCorrupt, "{}: corrupt binding: its terms are not consecutive",
                        key);
  }
  co_return binding;
}

Task<Result<BindingRevision>> UpdateBinding(PoolAccess& pool, const ShardId& shard,
                                            std::function<bool(pb::Binding&)> edit,
                                            TimePoint deadline,
                                            std::optional<BindingRevision> base) {
  return UpdateRegister<pb::Binding>(pool, GetBindingKey(shard.namespace_name()), std::move(edit),
                                     deadline, std::move(base));
}

}  // namespace deed
