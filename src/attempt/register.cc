#include "attempt/register.h"

#include "attempt/reader.h"

namespace deed {
namespace {

constexpr int kHistoryLength = 8;

}  // namespace

Task<Result<StoredRevision>> ReadRevision(PoolAccess& pool, std::string key, TimePoint deadline) {
  Result<ObjectMetadata> object = co_await ReadMetadata(pool, key, deadline, size_t{256} << 10);
  if (object.code() == StatusCode::kNotFound) {
    co_return StoredRevision();
  }
  DEED_CO_RETURN_IF_ERROR(object.status());
  StoredRevision revision{.attempt_id = object->trailer.attempt_id, .token = object->token};
  DEED_CO_RETURN_IF_ERROR(ParseMetadata(key, *object, ObjectKind::kRegister, revision.contents));
  co_return revision;
}

std::pair<StoredRevision, Attempt> PrepareOverwrite(PoolAccess& pool, std::string key,
                                                    const StoredRevision& base, std::string value) {
  DEED_CHECK(base.token.has_value() == (base.contents.revision() > 0));
  StoredRevision next{.attempt_id = pool.CreateAttemptId()};
  next.contents.set_revision(base.contents.revision() + 1);
  next.contents.set_value(std::move(value));
  if (base.token) {
    next.contents.add_earlier_attempt_ids(std::string(ViewBytes(base.attempt_id.bytes)));
  }
  for (const std::string& attempt_id : base.contents.earlier_attempt_ids()) {
    if (next.contents.earlier_attempt_ids_size() < kHistoryLength) {
      next.contents.add_earlier_attempt_ids(attempt_id);
    }
  }
  Attempt attempt = Attempt::Create(
      std::move(key), {ObjectKind::kRegister, next.contents.SerializeAsString()}, next.attempt_id);
  attempt.request.if_match = base.token;
  attempt.revision = next.contents.revision();
  return {std::move(next), std::move(attempt)};
}

}  // namespace deed
