// Parts that stay serialized in memory. A parsed pb::Part is 16 allocations, and a leader would
// miss the CPU's cache on each of them. See journal/node-cost.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "format/ids.h"
#include "format/records.pb.h"

namespace deed {

// Views of the fields of a pb::Span, a pb::Content and a pb::Part.
struct SpanFields {
  std::string_view object_id;
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t object_size = 0;
  uint64_t write_time_ms = 0;
  bool is_shared = false;
  uint64_t erased_epoch = 0;
};

struct ContentFields {
  std::string_view manifest_id;
  uint64_t size = 0;
  std::string_view files;
  std::string_view spans;  // Serialized with their tags.
};

struct PartFields {
  // Returns the first position of its shard that has the part (S15).
  uint64_t GetBoundIndex() const { return bound_index == 0 ? index : bound_index; }
  // Returns UINT64_MAX for a part without a TTL.
  uint64_t GetExpiryTimeMs() const {
    return ttl_ms == 0 ? UINT64_MAX : commit_time_ms + ttl_delay_ms + ttl_ms;
  }
  // Lets the TTL count from `time_ms`, or from the commit time if that is later.
  void StartTtl(uint64_t time_ms) {
    ttl_delay_ms = time_ms > commit_time_ms ? time_ms - commit_time_ms : 0;
  }
  uint64_t GetSequence() const { return sequence == 0 ? index : sequence; }

  std::string_view name;
  uint64_t term = 0;
  uint64_t index = 0;
  uint32_t term_nonce = 0;
  uint64_t bound_index = 0;
  std::string_view owner;
  std::string_view operation_id;
  uint64_t commit_time_ms = 0;
  ContentFields content;
  std::string_view attributes;  // Serialized with their tags.
  uint64_t ttl_ms = 0;
  uint64_t sequence = 0;
  uint64_t ttl_delay_ms = 0;
  bool is_ttl_pending = false;
};

class SerializedPart;

// May be shared between threads.
using PartPointer = boost::intrusive_ptr<const SerializedPart>;

// An immutable, serialized pb::Part in one allocation. Its fields are in the order of their
// numbers. The views that it returns live as long as it does.
class SerializedPart : public boost::intrusive_ref_counter<SerializedPart> {
 public:
  friend PartPointer SerializePart(const pb::Part& part);
  friend PartPointer SerializePart(const PartFields& fields);

  // Unsized, because the allocation is larger than the class.
  static void operator delete(void* memory) { ::operator delete(memory); }

  std::string_view bytes() const { return {reinterpret_cast<const char*>(this + 1), size_}; }

  // These allocate nothing, except for a long list of spans.
  std::string_view name() const;
  pb::Version version() const;
  std::string_view operation_id() const;
  PartFields GetFields() const;
  absl::InlinedVector<SpanFields, 2> GetSpans() const;

  pb::Part Decode() const;
  pb::Content DecodeContent() const;

 private:
  explicit SerializedPart(size_t size) : size_(size) {}

  static SerializedPart* Allocate(size_t size);
  char* data() { return reinterpret_cast<char*>(this + 1); }

  uint32_t size_;
};

PartPointer SerializePart(const pb::Part& part);
PartPointer SerializePart(const PartFields& fields);

// Returns views of `content`, and of `span_buffer`, into which it serializes the spans.
ContentFields GetContentFields(const pb::Content& content, std::string& span_buffer);

// Returns the fields of `part` for a copy with another commit time. Its spans, which are serialized
// into `span_buffer`, keep their write times, and are marked as shared if `is_snapshot` is set.
PartFields GetFieldsForCopy(const SerializedPart& part, std::string& span_buffer,
                            bool is_snapshot = false);

// Returns `part` without files and spans, as a listing has it.
PartPointer SummarizePart(const SerializedPart& part, bool keeps_attributes = true);

PartPointer ReplaceSpans(const SerializedPart& part, std::span<const SpanFields> spans);

// Returns `part`, with each span that has no object id moved to `offset` in `object`.
PartPointer LocateSpans(PartPointer part, const ObjectId& object, uint64_t offset);

}  // namespace deed
