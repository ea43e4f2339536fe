#include "catalog/view_parts.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "catalog/internal_parts.h"
#include "catalog/part_cursor.h"
#include "catalog/version.h"

namespace deed {
namespace {

constexpr size_t kPositionDigitCount = 16;

std::string GetViewNamePrefix(uint64_t index) {
  return fmt::format("{}{:016x}", kViewPrefix, index);
}

// Returns the first resident part with `prefix` for which `is_match` holds, or null.
PartPointer FindWithPrefix(const PartTable& table, std::string_view prefix,
                           absl::FunctionRef<bool(const PartPointer&)> is_match) {
  for (auto entry = table.map().lower_bound(prefix);
       entry != table.map().end() && entry->second->name().starts_with(prefix); ++entry) {
    if (is_match(entry->second)) {
      return entry->second;
    }
  }
  return nullptr;
}

pb::View ParseView(const PartPointer& part) {
  pb::View view;
  ParseControlPart(*part, view);
  return view;
}

}  // namespace

std::string GetViewPartName(const pb::View& view) {
  return GetViewNamePrefix(view.position().index()) + EncodeHex(view.id());
}

PartPointer CreateViewPart(const pb::View& view) {
  return CreateControlPart(GetViewPartName(view), view);
}

const pb::Properties& GetViewProperties(const pb::View& view) {
  return view.has_drop() ? view.drop().properties() : view.properties();
}

pb::Properties& GetMutableViewProperties(pb::View& view) {
  return *(view.has_drop() ? view.mutable_drop()->mutable_properties() : view.mutable_properties());
}

std::string GetAttributesPartName(const pb::Properties& properties) {
  return fmt::format("{}{}-{}", kViewAttributesPrefix, properties.change_count(),
                     FormatVersion(properties.version()));
}

std::vector<PartPointer> CreateNewViewParts(const PartTable& table, pb::View view) {
  if (GetViewProperties(view).attributes().empty()) {
    return {CreateViewPart(view)};
  }
  pb::Properties& properties = GetMutableViewProperties(view);
  const std::string name = GetAttributesPartName(properties);
  PartPointer attributes =
      table.FindResident(name) == nullptr ? CreateControlPart(name, properties) : nullptr;
  properties.clear_attributes();
  view.set_shares_attributes(true);
  std::vector<PartPointer> parts = {CreateViewPart(view)};
  if (attributes != nullptr) {
    parts.push_back(std::move(attributes));
  }
  return parts;
}

void AddSharedAttributes(const PartTable& table, pb::View& view) {
  if (!view.shares_attributes()) {
    return;
  }
  if (const PartPointer part = table.FindResident(GetAttributesPartName(GetViewProperties(view)))) {
    ParseControlPart(*part, GetMutableViewProperties(view));
    view.clear_shares_attributes();
  }
}

void VisitViews(const PartTable& table,
                absl::FunctionRef<void(const PartPointer&, const pb::View&)> visit) {
  FindWithPrefix(table, kViewPrefix, [&](const PartPointer& part) {
    visit(part, ParseView(part));
    return false;
  });
}

bool CoversPrefix(const pb::View& view, std::string_view prefix) {
  return !view.has_drop() ||
         std::ranges::any_of(view.drop().prefixes(), [&](const std::string& dropped_prefix) {
           return prefix.starts_with(dropped_prefix);
         });
}

bool HasViewAt(const PartTable& table, const pb::ShardPosition& position, std::string_view prefix) {
  return FindWithPrefix(table, GetViewNamePrefix(position.index()), [&](const PartPointer& part) {
           const pb::View view = ParseView(part);
           return view.position().log_id() == position.log_id() && CoversPrefix(view, prefix);
         }) != nullptr;
}

RetainedName RetainedName::Parse(std::string_view internal_name) {
  internal_name.remove_prefix(kRetainedPrefix.size());
  const size_t name_size = std::min(internal_name.find('\0'), internal_name.size());
  const std::string_view digits =
      internal_name.substr(std::min(name_size + 1, internal_name.size()), kPositionDigitCount);
  return {internal_name.substr(0, name_size), ParseBigEndian(DecodeHex(digits).value_or(""))};
}

std::string RetainedName::Format() const {
  return fmt::format("{}{}{}{:016x}", kRetainedPrefix, name, '\0', removal_position);
}

PartPointer CreateRetainedPart(const SerializedPart& part, uint64_t removal_position) {
  PartFields fields = part.GetFields();
  const std::string name = RetainedName{fields.name, removal_position}.Format();
  fields.name = name;
  return SerializePart(fields);
}

bool HasRetainedParts(const PartTable& table) { return table.GetUsage().retained_count > 0; }

bool HasRetainedContent(const PartTable& table) {
  pb::Properties current;
  if (const PartPointer part = table.FindResident(kPropertiesPartName)) {
    ParseControlPart(*part, current);
  }
  // A shard outside the current generation has no attributes, and learns of no later change (S141).
  const auto is_replaced = [&](const PartPointer& attributes) {
    return current.attributes().empty() || attributes->name() != GetAttributesPartName(current);
  };
  bool has_content = HasRetainedParts(table) ||
                     FindWithPrefix(table, kViewAttributesPrefix, is_replaced) != nullptr;
  VisitViews(table, [&](const PartPointer& /*part*/, const pb::View& view) {
    const pb::Properties& copy = GetViewProperties(view);
    has_content |= copy.has_version() && copy.change_count() != current.change_count();
    has_content |= !copy.attributes().empty() && current.attributes().empty();
  });
  return has_content;
}

PartPointer FindRetainedPart(const PartTable& table, std::string_view name,
                             std::string_view version, BlockSet& blocks) {
  PartCursor cursor(table, {.prefix = fmt::format("{}{}{}", kRetainedPrefix, name, '\0')}, blocks);
  PartPointer retained = cursor.Next();
  while (retained != nullptr && FormatVersion(retained->version()) != version) {
    retained = cursor.Next();
  }
  if (retained == nullptr) {
    return nullptr;
  }
  PartFields fields = retained->GetFields();
  fields.name = name;
  return SerializePart(fields);
}

}  // namespace deed
