#include "migration/source_parts.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "migration/export_index.h"
#include "migration/source_reader.h"
#include "server/json.h"
#include "server/property_json.h"

namespace deed {
namespace {

constexpr uint64_t kIndexBufferBytes = uint64_t{16} << 20;
// The jobs of the first parts can run before the next bytes are parsed.
constexpr size_t kIndexStepBytes = size_t{64} << 10;

// Returns the index of the slash after `depth` components of `key`, or npos.
size_t FindNameEnd(std::string_view key, size_t depth) {
  size_t end_index = key.find('/');
  for (size_t count = 1; count < depth && end_index != std::string_view::npos; ++count) {
    end_index = key.find('/', end_index + 1);
  }
  return end_index;
}

struct FoundPart {
  PlainPart part;
  Status error = {};
};

// Visits and removes all of `parts`.
Task<Status> DrainParts(std::vector<FoundPart>& parts, const PartVisitor& visit) {
  for (FoundPart& found : parts) {
    DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(found.part), std::move(found.error)));
  }
  parts.clear();
  co_return Status();
}

Status RefuseEmptySelection(const Selection& selection, std::string_view cause) {
  return selection.allows_empty
             ? Status()
             : MakeError(StatusCode::kInvalidArgument, "{}; --allow-empty accepts that", cause);
}

std::string DescribePrefix(const Selection& selection) {
  return selection.prefix.empty() ? "" : " with the prefix " + QuoteText(selection.prefix);
}

// Groups the entries of a listing, in which the files of one part are consecutive.
class PartGrouper {
 public:
  // It appends the selected parts to `parts`.
  PartGrouper(size_t part_depth, const Selection& selection, std::vector<FoundPart>& parts)
      : part_depth_(part_depth), selection_(selection), parts_(parts) {}

  Status AddEntry(SourceEntry entry) {
    DEED_RETURN_IF_ERROR(part_depth_ == kObjectDepth ? Status() : CheckOrder(entry.key));
    const size_t end_index = FindNameEnd(entry.key, part_depth_);
    const bool is_file = end_index == std::string::npos;
    const std::string name = entry.key.substr(0, end_index);
    if (is_file || part_.is_file || part_.name != name) {
      EndPart();
      BeginPart(name, is_file);
    }
    if (error_.ok() && part_.files.size() == kMaxFilesPerPart) {
      error_ = MakeError(StatusCode::kTooLarge,
                         "its directory exceeds the limit of {} files; check --part-depth",
                         kMaxFilesPerPart);
    }
    // An unreadable directory above the parts may hide some of any share.
    is_selected_ = is_selected_ || (is_file && !entry.error.ok() && name.ends_with('/'));
    error_ = error_.ok() ? std::move(entry.error) : error_;
    if (error_.ok() && is_selected_) {
      part_.files.push_back({is_file ? GetOnlyFilePath(name) : entry.key.substr(end_index + 1),
                             entry.size, std::move(entry.version), std::move(entry.change_time)});
    }
    return {};
  }

  void EndPart() {
    if (std::exchange(is_selected_, false)) {
      parts_.push_back({std::exchange(part_, {}), error_});
    }
  }

  // Returns true if a name had the selected prefix, in any share.
  bool has_matching_name() const { return has_matching_name_; }

 private:
  // Some stores sort the entries of each directory instead of the keys. Either order keeps the
  // files of a directory consecutive.
  Status CheckOrder(const std::string& key) {
    const auto get_rank = [](unsigned char byte) { return byte == '/' ? -1 : int{byte}; };
    has_byte_order_ = has_byte_order_ && last_key_ < key;
    has_directory_order_ = has_directory_order_ && std::ranges::lexicographical_compare(
                                                       last_key_, key, {}, get_rank, get_rank);
    if (!has_byte_order_ && !has_directory_order_) {
      return MakeError(StatusCode::kMisconfigured,
                       "the source's listing is not sorted at the key {}, so parts may lack files",
                       QuoteText(key));
    }
    last_key_ = key;
    return {};
  }

  void BeginPart(const std::string& name, bool is_file) {
    has_matching_name_ = has_matching_name_ || name.starts_with(selection_.prefix);
    part_ = PlainPart{.name = name, .location = name, .is_file = is_file};
    is_selected_ = selection_.Contains(name);
    // Only S3 can have the key "a" beside "a/b". Both would be the part "a".
    const bool has_ancestor = file_names_.HasAncestor(is_file ? name : name + '/');
    error_ = !is_file && has_ancestor
                 ? Status(StatusCode::kInvalidArgument, "an object has the name of its directory")
                 : Status();
    if (is_file && FindNameEnd(name + '/', part_depth_) == name.size()) {
      file_names_.AddName(name);
    }
  }

  const size_t part_depth_;
  const Selection& selection_;
  std::vector<FoundPart>& parts_;
  AncestorFinder file_names_;  // The files at `part_depth_`.
  PlainPart part_{.is_file = true};
  bool is_selected_ = false;
  bool has_matching_name_ = false;
  std::string last_key_;
  bool has_byte_order_ = true;
  bool has_directory_order_ = true;
  Status error_;
};

Task<Status> VisitListedParts(Source& source, size_t part_depth, const Selection& selection,
                              const PartVisitor& visit) {
  std::vector<FoundPart> parts;
  PartGrouper grouper(part_depth, selection, parts);
  bool has_files = false;
  const auto add_page = [&](std::vector<SourceEntry> entries) -> Task<Status> {
    for (SourceEntry& entry : entries) {
      has_files = true;
      DEED_CO_RETURN_IF_ERROR(grouper.AddEntry(std::move(entry)));
    }
    co_return co_await DrainParts(parts, visit);
  };
  DEED_CO_RETURN_IF_ERROR(co_await source.ListFiles(selection.prefix, add_page));
  if (!has_files) {
    co_return RefuseEmptySelection(selection, "the source has no file" + DescribePrefix(selection));
  }
  if (!grouper.has_matching_name()) {
    co_return RefuseEmptySelection(
        selection,
        fmt::format("the source has no part whose name starts with {} at this --part-depth",
                    QuoteText(selection.prefix)));
  }
  grouper.EndPart();
  co_return co_await DrainParts(parts, visit);
}

// The files in the metadata directory of an export, by key.
using ExportListing = std::map<std::string, SourceEntry, std::less<>>;

Task<Result<ExportListing>> ListExport(Source& source) {
  ExportListing listing;
  const auto add_page = [&](std::vector<SourceEntry> entries) -> Task<Status> {
    for (const SourceEntry& entry : entries) {
      DEED_CO_RETURN_IF_ERROR(entry.error);
      // Not only the indexes and the settings show that the source is an export.
      if (listing.empty() || entry.key == kExportSettingsKey || ParseIndexKey(entry.key)) {
        listing.emplace(entry.key, entry);
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await source.ListFiles(fmt::format("{}/", kExportMetadataDirectory), add_page));
  co_return listing;
}

Result<SourceEntry> FindMetadataFile(const ExportListing& listing, std::string_view key) {
  const auto entry = listing.find(key);
  if (entry == listing.end()) {
    return MakeError(StatusCode::kInvalidArgument, "the export is unfinished: it lacks {}", key);
  }
  return entry->second;
}

struct ExportSettings {
  std::string id;
  uint64_t share_count = 1;
  bool has_prefix = false;
  std::string table_id = {};
  std::optional<NamespaceProperties> properties = {};
};

Result<ExportSettings> ParseExportSettings(const std::string& text) {
  const Result<Json> settings = ParseJsonObject(text);
  if (!settings.ok()) {
    return AddContext(settings.status(), kExportSettingsKey);
  }
  DEED_RETURN_IF_ERROR(VerifySettingsChecksum(*settings));
  const Json share_count = settings->value("share_count", Json());
  if (!share_count.is_number_unsigned() || share_count == 0 || share_count > kMaxShareCount) {
    return MakeError(StatusCode::kCorrupt, "{} has the share_count {}", kExportSettingsKey,
                     FormatCompactJson(share_count));
  }
  ExportSettings result{
      GetString(*settings, kExportIdField), share_count.get<uint64_t>(),
      !GetString(*settings, "prefix").empty(),
      GetString(*settings, kExportPoolField) + "/" + GetString(*settings, "namespace")};
  if (const auto properties = settings->find(kExportPropertiesField);
      properties != settings->end()) {
    FieldReader fields(*properties);
    result.properties = ReadPropertyFields(fields);
    if (const Status status = fields.Finish(); !status.ok()) {
      return AddContext(status, kExportSettingsKey);
    }
  }
  return result;
}

PlainPart DescribeMetadataFile(const SourceEntry& entry) {
  return {
      .location = entry.key, .is_file = true, .files = {{entry.key, entry.size, entry.version}}};
}

// The settings of version 0.5 and earlier have no checksum, so this read is checked like a part's.
Task<Result<ExportSettings>> ReadExportSettings(Runtime& runtime, Source& source,
                                                const ExportListing& listing) {
  DEED_CO_ASSIGN_OR_RETURN(const SourceEntry entry, FindMetadataFile(listing, kExportSettingsKey));
  if (entry.size > kMaxJsonBytes) {
    co_return MakeError(StatusCode::kCorrupt, "{} exceeds {} bytes", entry.key, kMaxJsonBytes);
  }
  std::string text;
  const BatchConsumer append_batch = [&](SharedFileBatch batch) -> Task<Status> {
    for (const FilePiece& piece : batch->pieces) {
      text += std::string(piece.bytes);
    }
    co_return Status();
  };
  const PlainPart file = DescribeMetadataFile(entry);
  const SourceReadOptions options{kIndexBufferBytes, /*checks_md5=*/false};
  DEED_CO_RETURN_IF_ERROR(
      (co_await ReadSourcePart(runtime, source, file, options, {append_batch})).status());
  co_return ParseExportSettings(text);
}

// Returns true if a name of any share has the selected prefix.
Task<Result<bool>> VisitIndex(Runtime& runtime, Source& source, const SourceEntry& index,
                              const std::string& export_id, const Selection& selection,
                              bool checks_md5, const PartVisitor& visit) {
  bool has_matching_name = false;
  std::vector<FoundPart> parts;
  IndexParser parser(export_id, [&](PlainPart part) {
    has_matching_name = has_matching_name || part.name.starts_with(selection.prefix);
    if (selection.Contains(part.name)) {
      parts.push_back({std::move(part)});
    }
    return Status();
  });
  const BatchConsumer parse_batch = [&](SharedFileBatch batch) -> Task<Status> {
    for (const FilePiece& piece : batch->pieces) {
      for (size_t offset = 0; offset < piece.bytes.size(); offset += kIndexStepBytes) {
        const Status status =
            parser.Append(std::string(piece.bytes.Subcord(offset, kIndexStepBytes)));
        DEED_CO_RETURN_IF_ERROR(co_await DrainParts(parts, visit));
        DEED_CO_RETURN_IF_ERROR(status);
      }
    }
    co_return Status();
  };
  const PlainPart file = DescribeMetadataFile(index);
  const SourceReadOptions options{kIndexBufferBytes, checks_md5 && export_id.empty(),
                                  /*repeats_unchecked_reads=*/export_id.empty()};
  DEED_CO_RETURN_IF_ERROR(
      (co_await ReadSourcePart(runtime, source, file, options, {parse_batch})).status());
  DEED_CO_RETURN_IF_ERROR(parser.Finish());
  co_return has_matching_name;
}

// With the export's own division, a process needs only the files that one machine wrote. The
// settings select the indexes, since a copy may also have those of an older export.
Task<Status> VisitExportedParts(Runtime& runtime, Source& source, const ExportListing& listing,
                                const Selection& selection, bool checks_md5,
                                const PropertyVisitor& visit_properties, const PartVisitor& visit) {
  DEED_CO_ASSIGN_OR_RETURN(const ExportSettings settings,
                           co_await ReadExportSettings(runtime, source, listing));
  std::vector<SourceEntry> indexes;
  std::vector<SourceEntry> other_indexes;
  for (Share share{1, settings.share_count}; share.number <= share.count; ++share.number) {
    Result<SourceEntry> index = FindMetadataFile(listing, GetIndexKey(share));
    if (selection.share.count != share.count || selection.share.number == share.number) {
      DEED_CO_ASSIGN_OR_RETURN(indexes.emplace_back(), std::move(index));
    } else if (index.ok()) {
      other_indexes.push_back(*std::move(index));
    }
  }
  if (visit_properties) {
    DEED_CO_RETURN_IF_ERROR(co_await visit_properties(settings.properties));
  }
  // The index of another share may be on another disk.
  bool may_have_match = indexes.size() + other_indexes.size() < settings.share_count;
  for (const SourceEntry& index : indexes) {
    DEED_CO_ASSIGN_OR_RETURN(
        const bool has_match,
        co_await VisitIndex(runtime, source, index, settings.id, selection, checks_md5, visit));
    may_have_match = may_have_match || has_match;
  }
  for (auto index = other_indexes.begin();
       index != other_indexes.end() && !may_have_match && !selection.allows_empty; ++index) {
    // `selection` contains none of its names.
    DEED_CO_ASSIGN_OR_RETURN(
        may_have_match,
        co_await VisitIndex(runtime, source, *index, settings.id, selection, checks_md5, visit));
  }
  co_return may_have_match
      ? Status()
      : RefuseEmptySelection(selection, "the export has no part" + DescribePrefix(selection));
}

}  // namespace

Task<Result<ExportSummary>> SummarizeExport(Runtime& runtime, Source& source) {
  DEED_CO_ASSIGN_OR_RETURN(const ExportListing listing, co_await ListExport(source));
  if (listing.empty()) {
    co_return ExportSummary();
  }
  DEED_CO_ASSIGN_OR_RETURN(const ExportSettings settings,
                           co_await ReadExportSettings(runtime, source, listing));
  ExportSummary summary{.id = settings.id,
                        .has_prefix = settings.has_prefix,
                        .has_shares = settings.share_count > 1,
                        .table_id = settings.table_id};
  for (Share share{1, settings.share_count}; share.number <= share.count; ++share.number) {
    summary.lacks_indexes = summary.lacks_indexes || !listing.contains(GetIndexKey(share));
  }
  co_return summary;
}

Task<Status> VisitSourceParts(Runtime& runtime, Source& source, size_t part_depth,
                              const Selection& selection, bool checks_md5, PartVisitor visit,
                              PropertyVisitor visit_properties) {
  DEED_CO_ASSIGN_OR_RETURN(const ExportListing listing, co_await ListExport(source));
  if (listing.empty()) {
    co_return co_await VisitListedParts(source, part_depth, selection, visit);
  }
  co_return co_await VisitExportedParts(runtime, source, listing, selection, checks_md5,
                                        visit_properties, visit);
}

}  // namespace deed
