#include "pool/pool_setup.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <string_view>
#include <utility>
#include <variant>

#include "attempt/reader.h"
#include "attempt/replacement.h"
#include "attempt/resolver.h"
#include "base/errors.h"
#include "base/logging.h"
#include "format/keys.h"
#include "pool/pool_periods.h"
#include "pool/pool_upgrade.h"
#include "pool/store_probe.h"
#include "pool/store_safety.h"
#include "pool/unloaded_directory.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kPoolIdBytes = 16;
constexpr size_t kSecretBytes = 32;
constexpr uint64_t kMaxPackThresholdBytes = uint64_t{16} << 20;
constexpr uint64_t kMinChunkBytes = uint64_t{1} << 10;
constexpr uint64_t kMaxChunkBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxMemberShardCount = 1024;
constexpr uint64_t kMaxReceiptRetentionMs = std::chrono::days(7) / 1ms;

Status CheckRange(std::string_view field, uint64_t value, uint64_t min, uint64_t max) {
  if (value < min || value > max) {
    return MakeError(StatusCode::kInvalidArgument, "pool setting {} is {}; it must be {} to {}",
                     field, value, min, max);
  }
  return {};
}

Status ValidateSettings(const pb::Pool& pool) {
  DEED_RETURN_IF_ERROR(
      CheckRange("pack_threshold_bytes", pool.pack_threshold_bytes(), 0, kMaxPackThresholdBytes));
  DEED_RETURN_IF_ERROR(
      CheckRange("chunk_bytes", pool.chunk_bytes(), kMinChunkBytes, kMaxChunkBytes));
  DEED_RETURN_IF_ERROR(
      CheckRange("member_shard_count", pool.member_shard_count(), 1, kMaxMemberShardCount));
  return CheckRange("receipt_retention (ms)", pool.receipt_retention_ms(), 1,
                    kMaxReceiptRetentionMs);
}

pb::Pool EncodeSettings(PoolAccess& access, const PoolSettings& settings) {
  pb::Pool pool;
  pool.set_pool_id(std::string(ViewBytes(access.runtime.GenerateBytes<kPoolIdBytes>())));
  pool.set_pack_threshold_bytes(settings.pack_threshold_bytes);
  pool.set_format_version(access.guard->process_version());
  pool.set_creation_time_ms(access.runtime.GetWallTimeMs());
  pool.set_chunk_bytes(settings.chunk_bytes);
  pool.set_member_shard_count(settings.member_shard_count);
  pool.set_receipt_retention_ms(std::max(settings.receipt_retention, 0ms).count());
  return pool;
}

// A setting that has its default value was probably not chosen by the user.
void WarnAboutIgnoredSettings(const pb::Pool& stored, const PoolSettings& requested) {
  const auto check = [](std::string_view field, uint64_t stored_value, uint64_t value,
                        uint64_t default_value) {
    if (value != stored_value && value != default_value) {
      GetLogger().warn("pool setting {} is ignored: it is {}, but the pool was created with {}",
                       field, value, stored_value);
    }
  };
  const PoolSettings defaults;
  check("pack_threshold_bytes", stored.pack_threshold_bytes(), requested.pack_threshold_bytes,
        defaults.pack_threshold_bytes);
  check("chunk_bytes", stored.chunk_bytes(), requested.chunk_bytes, defaults.chunk_bytes);
  check("member_shard_count", stored.member_shard_count(), requested.member_shard_count,
        defaults.member_shard_count);
  check("receipt_retention (ms)", stored.receipt_retention_ms(),
        requested.receipt_retention.count(), defaults.receipt_retention.count());
}

// Creates `key` with `message`. Returns the stored message, which may be another node's.
template <typename Message>
Task<Result<Message>> CreateOrAdopt(PoolAccess& pool, std::string key, ObjectKind kind,
                                    Message message, TimePoint deadline) {
  const AttemptOutcome outcome = co_await CreateObject(
      pool, key, {.kind = kind, .metadata = message.SerializeAsString()}, deadline);
  if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
    co_return unresolved->cause;
  }
  if (std::holds_alternative<Committed>(outcome)) {
    co_return message;
  }
  pool.runtime.Count<"pool.adopted_objects">();
  co_return co_await ReadMessage<Message>(pool, key, kind, deadline);
}

bool IsUnloadedDirectoryKey(const std::string& key) {
  return std::ranges::any_of(std::views::iota(0U, kUnloadedDirectoryCount),
                             [&](uint32_t index) { return key == GetUnloadedDirectoryKey(index); });
}

// Returns a key that only a pool that was in use has. An unfinished creation leaves none.
Task<Result<std::optional<std::string>>> FindUsedKey(PoolAccess& pool, TimePoint deadline) {
  static constexpr std::array kDirectories = {
      "blobs/", "created/namespaces/", "logs/",    "namespaces/",
      "packs/", "registrations/",      "unloaded/"};
  std::optional<std::string> used_key;
  const auto search = [&](size_t index) -> Task<Status> {
    ListRequest request{.prefix = kDirectories.at(index)};
    do {
      DEED_CO_ASSIGN_OR_RETURN(ListReply page, co_await ListPage(pool, request, deadline));
      for (const ListedObject& object : page.objects) {
        if (ObjectId::ParseKey(object.key) || object.key.ends_with(".ns") ||
            object.key.ends_with("/head") || ParseRegistrationKey(object.key) ||
            IsUnloadedDirectoryKey(object.key)) {
          used_key = object.key;
        }
      }
      request.continuation_token = std::move(page.continuation_token);
    } while (!used_key && !request.continuation_token.empty());
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, kDirectories.size(), kDirectories.size(), search));
  co_return used_key;
}

// Follows a read that found no `pool`. Fails with kMissingObject if the prefix holds no pool.
Task<Result<pb::Pool>> ConfirmMissingPool(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<std::string> used_key,
                           co_await FindUsedKey(pool, deadline));
  if (!used_key) {
    co_return MakeError(StatusCode::kMissingObject, "{} does not exist", kPoolKey);
  }
  // Another node may have created the pool meanwhile.
  Result<pb::Pool> stored =
      co_await ReadMessage<pb::Pool>(pool, kPoolKey, ObjectKind::kPool, deadline);
  if (stored.code() == StatusCode::kMissingObject) {
    co_return MakeError(StatusCode::kCorrupt,
                        "the object `{}` is missing, but the prefix holds {}; finish restoring "
                        "the pool, run `deed repair`, or use an empty prefix",
                        kPoolKey, *used_key);
  }
  co_return stored;
}

// `secret` and the registers precede `pool`, so that every existing pool has them (S26).
// Postpones `deadline` by the transfer time of the probe.
Task<Result<pb::Pool>> CreatePool(PoolAccess& pool, pb::Pool settings, InitialPeriods periods,
                                  TimePoint& deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const ProbeReport report,
                           co_await RunStoreProbe(pool, settings.chunk_bytes(), deadline));
  deadline += report.transfer_time;
  for (const std::string& warning : report.warnings) {
    GetLogger().warn("{}", warning);
  }
  pb::PeerSecret secret = GenerateSecret(pool.runtime);
  DEED_CO_ASSIGN_OR_RETURN(
      secret,
      co_await CreateOrAdopt(pool, kPeerSecretKey, ObjectKind::kPeerSecret, secret, deadline));
  pb::CollectorState state;
  state.set_min_claimed_timestamp_ms(0);
  periods.StoreConfigured(state);
  DEED_CO_RETURN_IF_ERROR(
      co_await CreatePoolRegisters(pool, settings.member_shard_count(), state, deadline));
  co_return co_await CreateOrAdopt(pool, kPoolKey, ObjectKind::kPool, std::move(settings),
                                   deadline);
}

// Returns the time of the creation or the last upgrade of a pool that does not store the former.
Task<Result<uint64_t>> EstimateCreationTimeMs(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const ListReply page,
      co_await ListPage(pool, {.prefix = kPoolKey, .returns_tokens = true}, deadline));
  absl::Time time;
  const bool has_time =
      !page.objects.empty() &&
      absl::ParseTime(absl::RFC3339_full, page.objects.front().modification_time, &time, nullptr) &&
      time > absl::UnixEpoch();
  co_return has_time ? absl::ToUnixMillis(time) : pool.runtime.GetWallTimeMs();
}

}  // namespace

pb::PeerSecret GenerateSecret(Runtime& runtime) {
  pb::PeerSecret secret;
  secret.set_secret(std::string(ViewBytes(runtime.GenerateBytes<kSecretBytes>())));
  return secret;
}

Task<Result<std::string>> ReadSecret(PoolAccess& pool, TimePoint deadline) {
  const Result<pb::PeerSecret> stored =
      co_await ReadMessage<pb::PeerSecret>(pool, kPeerSecretKey, ObjectKind::kPeerSecret, deadline);
  if (!stored.ok() && stored.code() != StatusCode::kMissingObject) {
    co_return stored.status();
  }
  if (!stored.ok() || stored->secret().size() != kSecretBytes) {
    co_return MakeError(StatusCode::kCorrupt, "the pool's object `{}` is missing or invalid",
                        kPeerSecretKey);
  }
  co_return stored->secret();
}

Task<Status> RotateSecret(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<VersionToken> token,
                           co_await ReadVersionToken(pool, kPeerSecretKey, deadline));
  co_return co_await ReplaceObject(
      pool, kPeerSecretKey, token,
      {ObjectKind::kPeerSecret, GenerateSecret(pool.runtime).SerializeAsString()}, deadline);
}

Task<Result<OpenedPool>> OpenPool(PoolAccess& pool, NodeOptions options, TimePoint deadline,
                                  StoreCheckTime check_time) {
  const bool is_read_only = options.mode == NodeMode::kReadOnly;
  const TimePoint initial_deadline = deadline;
  const pb::Pool requested = EncodeSettings(pool, options.pool_settings);
  DEED_CO_RETURN_IF_ERROR(ValidateSettings(requested));

  TaskScope scope(pool.runtime);
  const Future<Result<pb::Pool>> first_read =
      SpawnFuture(scope, ReadMessage<pb::Pool>(pool, kPoolKey, ObjectKind::kPool, deadline));
  // A server may be restarted during an outage. The other modes serve commands that a user awaits.
  const OutagePolicy policy =
      options.mode == NodeMode::kServer ? OutagePolicy::kWarnAndWait : OutagePolicy::kFail;
  DEED_CO_RETURN_IF_ERROR(co_await CheckStoreIsReachable(pool, policy, deadline));
  Result<pb::Pool> settings = co_await first_read.Take();
  if (settings.code() == StatusCode::kMissingObject) {
    settings = co_await ConfirmMissingPool(pool, deadline);
  }
  if (settings.code() == StatusCode::kMissingObject) {
    if (is_read_only || !options.creates_missing_pool) {
      co_return MakeError(StatusCode::kMisconfigured,
                          "the pool does not exist; correct the pool URL, or start a node or "
                          "publish a part to create it");
    }
    settings = co_await CreatePool(pool, requested, InitialPeriods(options.collector), deadline);
  } else if (settings.ok() && !is_read_only && check_time == StoreCheckTime::kBeforeFirstWrite) {
    CheckStoreBeforeWrites(pool);
    DEED_CO_RETURN_IF_ERROR(co_await CheckStoreAcceptsWrites(pool, deadline));
  } else if (settings.ok() && !is_read_only) {
    // S28: before any write, since a seal on such a store could replace a committed segment.
    DEED_CO_RETURN_IF_ERROR(co_await CheckStoreSafety(pool, deadline));
  }
  if (!settings.ok()) {
    co_return AddContext(settings.status(), "cannot open the pool");
  }
  DEED_CO_RETURN_IF_ERROR(AdoptPoolVersion(pool, *settings));
  if (const Status status = ValidateSettings(*settings); !status.ok()) {
    co_return MakeError(StatusCode::kCorrupt, "the object `{}` is corrupt: {}", kPoolKey,
                        status.message());
  }
  settings->set_format_version(pool.guard->process_version());
  if (!pool.guard->is_upgraded() && !is_read_only && !options.upgrades_pool) {
    co_return MakeError(StatusCode::kMisconfigured,
                        "the pool has a format version below {}, and upgrades_pool is false",
                        settings->format_version());
  }
  if (!pool.guard->is_upgraded() && !is_read_only && settings->creation_time_ms() == 0) {
    DEED_CO_ASSIGN_OR_RETURN(const uint64_t time_ms,
                             co_await EstimateCreationTimeMs(pool, deadline));
    settings->set_creation_time_ms(time_ms);  // The upgrade stores it.
  }
  WarnAboutIgnoredSettings(*settings, options.pool_settings);
  OpenedPool opened{.settings = *std::move(settings),
                    .probe_transfer_time = deadline - initial_deadline};
  if (is_read_only) {
    CheckStoreBeforeWrites(pool);
  } else {
    DEED_CO_ASSIGN_OR_RETURN(opened.peer_secret, co_await ReadSecret(pool, deadline));
  }
  co_return opened;
}

Task<Status> CheckPoolExists(PoolAccess& pool, TimePoint deadline) {
  if (pool.guard->pool_id().empty()) {
    co_return Status();
  }
  const Result<pb::Pool> stored =
      co_await ReadMessage<pb::Pool>(pool, kPoolKey, ObjectKind::kPool, deadline);
  if (stored.code() == StatusCode::kMissingObject ||
      (stored.ok() && stored->pool_id() != pool.guard->pool_id())) {
    co_return pool.guard->Stop(
        fmt::format("the object `{}` is missing or has another pool id", kPoolKey));
  }
  // This process has its settings already, and an unreadable object still shows that a pool exists.
  const bool is_unreadable =
      stored.code() == StatusCode::kCorrupt || stored.code() == StatusCode::kUnsupportedFormat;
  co_return is_unreadable ? Status() : stored.status();
}

}  // namespace deed
