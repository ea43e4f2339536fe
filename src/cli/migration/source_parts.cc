#include "cli/migration/source_parts.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/export_index.h"
#include "cli/migration/source_reader.h"
#include "deed/limits.h"
#include "server/json.h"

namespace deed {
namespace {

constexpr uint64_t kIndexBufferBytes = uint64_t{16} << 20;

// Returns the index of the slash after `depth` components of `key`, or npos.
size_t FindNameEnd(std::string_view key, size_t depth) {
  size_t end_index = key.find('/');
  for (size_t count = 1; count < depth && end_index != std::string_view::npos; ++count) {
    end_index = key.find('/', end_index + 1);
  }
  return end_index;
}

// Groups the entries of a listing, in which the files of one part are consecutive.
class PartGrouper {
 public:
  PartGrouper(size_t part_depth, const Selection& selection, const PartVisitor& visit)
      : part_depth_(part_depth), selection_(selection), visit_(visit) {}

  Status AddEntry(SourceEntry entry) {
    DEED_RETURN_IF_ERROR(part_depth_ == kObjectDepth ? Status() : CheckOrder(entry.key));
    const size_t end_index = FindNameEnd(entry.key, part_depth_);
    const bool is_file = end_index == std::string::npos;
    const std::string name = entry.key.substr(0, end_index);
    if (is_file || part_.is_file || part_.name != name) {
      DEED_RETURN_IF_ERROR(EndPart());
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

  Status EndPart() {
    return std::exchange(is_selected_, false) ? visit_(std::exchange(part_, {}), error_) : Status();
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
  const PartVisitor& visit_;
  AncestorFinder file_names_;  // The files at `part_depth_`.
  PlainPart part_{.is_file = true};
  bool is_selected_ = false;
  bool has_matching_name_ = false;
  std::string last_key_;
  bool has_byte_order_ = true;
  bool has_directory_order_ = true;
  Status error_;
};

Status VisitListedParts(Source& source, size_t part_depth, const Selection& selection,
                        const PartVisitor& visit) {
  PartGrouper grouper(part_depth, selection, visit);
  bool has_files = false;
  DEED_RETURN_IF_ERROR(source.ListFiles(selection.prefix, [&](SourceEntry entry) {
    has_files = true;
    return grouper.AddEntry(std::move(entry));
  }));
  if (!has_files) {
    return MakeError(
        StatusCode::kInvalidArgument, "the source has no file{}",
        selection.prefix.empty() ? "" : " with the prefix " + QuoteText(selection.prefix));
  }
  DEED_RETURN_IF_ERROR(grouper.EndPart());
  return grouper.has_matching_name()
             ? Status()
             : MakeError(StatusCode::kInvalidArgument,
                         "the source has no part whose name starts with {}; check --part-depth",
                         QuoteText(selection.prefix));
}

// The files in the metadata directory of an export, by key.
using ExportListing = std::map<std::string, SourceEntry, std::less<>>;

Result<ExportListing> ListExport(Source& source) {
  ExportListing listing;
  // Not only the indexes and the settings show that the source is an export.
  const auto add_entry = [&](const SourceEntry& entry) {
    if (listing.empty() || entry.key == kExportSettingsKey || ParseIndexKey(entry.key)) {
      listing.emplace(entry.key, entry);
    }
    return entry.error;
  };
  DEED_RETURN_IF_ERROR(source.ListFiles(fmt::format("{}/", kExportMetadataDirectory), add_entry));
  return listing;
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
};

Result<ExportSettings> ReadExportSettings(Source& source, const ExportListing& listing) {
  DEED_ASSIGN_OR_RETURN(const SourceEntry entry, FindMetadataFile(listing, kExportSettingsKey));
  DEED_ASSIGN_OR_RETURN(const SourcePiece piece,
                        source.StartRead(entry.key, 0, std::min(entry.size, kMaxJsonBytes)).get());
  const Result<Json> settings = ParseJsonObject(std::string(piece.bytes));
  if (!settings.ok()) {
    return AddContext(settings.status(), kExportSettingsKey);
  }
  const Json share_count = settings->value("share_count", Json());
  if (!share_count.is_number_unsigned() || share_count == 0 || share_count > kMaxShareCount) {
    return MakeError(StatusCode::kCorrupt, "{} has the share_count {}", kExportSettingsKey,
                     FormatCompactJson(share_count));
  }
  return ExportSettings{GetString(*settings, kExportIdField), share_count.get<uint64_t>()};
}

Status VisitIndex(Source& source, const SourceEntry& index, const std::string& export_id,
                  const Selection& selection, bool checks_md5, const PartVisitor& visit) {
  IndexParser parser(export_id, [&](PlainPart part) {
    return selection.Contains(part.name) ? visit(std::move(part), Status()) : Status();
  });
  const PlainPart file{
      .location = index.key, .is_file = true, .files = {{index.key, index.size, index.version}}};
  DEED_RETURN_IF_ERROR(
      ReadSourcePart(source, file, {kIndexBufferBytes, checks_md5 && export_id.empty()}, parser)
          .status());
  return parser.Finish();
}

// With the export's own division, a process needs only the files that one machine wrote. The
// settings select the indexes, since a copy may also have those of an older export.
Status VisitExportedParts(Source& source, const ExportListing& listing, const Selection& selection,
                          bool checks_md5, const PartVisitor& visit) {
  DEED_ASSIGN_OR_RETURN(const ExportSettings settings, ReadExportSettings(source, listing));
  std::vector<SourceEntry> indexes;
  for (Share share{1, settings.share_count}; share.number <= share.count; ++share.number) {
    if (selection.share.count == share.count && selection.share.number != share.number) {
      continue;
    }
    DEED_ASSIGN_OR_RETURN(indexes.emplace_back(), FindMetadataFile(listing, GetIndexKey(share)));
  }
  for (const SourceEntry& index : indexes) {
    DEED_RETURN_IF_ERROR(VisitIndex(source, index, settings.id, selection, checks_md5, visit));
  }
  return {};
}

}  // namespace

Status VisitSourceParts(Source& source, size_t part_depth, const Selection& selection,
                        bool checks_md5, const PartVisitor& visit) {
  DEED_ASSIGN_OR_RETURN(const ExportListing listing, ListExport(source));
  return !listing.empty() ? VisitExportedParts(source, listing, selection, checks_md5, visit)
                          : VisitListedParts(source, part_depth, selection, visit);
}

}  // namespace deed
