#include "cli/migration/source_parts.h"

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/export_index.h"
#include "cli/migration/source_reader.h"
#include "deed/limits.h"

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
                             entry.size, std::move(entry.version)});
    }
    return {};
  }

  Status EndPart() {
    return std::exchange(is_selected_, false) ? visit_(std::exchange(part_, {}), error_) : Status();
  }

 private:
  void BeginPart(const std::string& name, bool is_file) {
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
  return grouper.EndPart();
}

struct ExportListing {
  bool is_export = false;
  uint64_t share_count = 1;
  std::map<std::string, SourceEntry> indexes;  // By key.
};

Result<ExportListing> ListExport(Source& source) {
  ExportListing listing;
  const auto add_entry = [&](SourceEntry entry) {
    listing.is_export = true;
    if (const std::optional<Share> share = ParseIndexKey(entry.key)) {
      listing.share_count = share->count;
      listing.indexes.emplace(entry.key, entry);
    }
    return entry.error;
  };
  DEED_RETURN_IF_ERROR(source.ListFiles(fmt::format("{}/", kExportMetadataDirectory), add_entry));
  return listing;
}

Status VisitIndex(Source& source, const SourceEntry& index, const Selection& selection,
                  const PartVisitor& visit) {
  IndexParser parser([&](PlainPart part) {
    return selection.Contains(part.name) ? visit(std::move(part), Status()) : Status();
  });
  const PlainPart file{
      .location = index.key, .is_file = true, .files = {{index.key, index.size, index.version}}};
  DEED_RETURN_IF_ERROR(
      ReadSourcePart(source, file, {kIndexBufferBytes, /*checks_md5=*/false}, parser).status());
  return parser.Finish();
}

// With the export's own division, a process needs only the files that one machine wrote.
Status VisitExportedParts(Source& source, const ExportListing& listing, const Selection& selection,
                          const PartVisitor& visit) {
  std::vector<const SourceEntry*> indexes;
  for (Share share{1, listing.share_count}; share.number <= share.count; ++share.number) {
    if (selection.share.count == share.count && selection.share.number != share.number) {
      continue;
    }
    const auto index = listing.indexes.find(GetIndexKey(share));
    if (index == listing.indexes.end()) {
      return MakeError(StatusCode::kInvalidArgument, "the export is unfinished: it lacks {}",
                       listing.indexes.empty() ? "an index" : GetIndexKey(share));
    }
    indexes.push_back(&index->second);
  }
  for (const SourceEntry* index : indexes) {
    DEED_RETURN_IF_ERROR(VisitIndex(source, *index, selection, visit));
  }
  return {};
}

}  // namespace

Status VisitSourceParts(Source& source, size_t part_depth, const Selection& selection,
                        const PartVisitor& visit) {
  DEED_ASSIGN_OR_RETURN(const ExportListing listing, ListExport(source));
  return listing.is_export ? VisitExportedParts(source, listing, selection, visit)
                           : VisitListedParts(source, part_depth, selection, visit);
}

}  // namespace deed
