#include "s3_server/completion_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <functional>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/checksum.h"

namespace deed {
namespace {

constexpr std::string_view kObjectSizeHeader = "x-amz-mp-object-size";

bool DescribesObject(const HttpHeaders::value_type& header) {
  const std::string name = absl::AsciiStrToLower(header.first);
  return name == kObjectSizeHeader || IsAmzChecksumHeader(name);
}

Status CheckSize(std::string_view declared_size, const std::vector<S3Part>& parts) {
  uint64_t size = 0;
  for (const S3Part& part : parts) {
    size += part.info.size;
  }
  if (declared_size != std::to_string(size)) {
    return MakeS3Error(S3ErrorCode::kInvalidRequest, "{} is {}, but the parts have {} bytes",
                       kObjectSizeHeader, QuoteText(declared_size), size);
  }
  return {};
}

// Accepts both checksum types: FULL_OBJECT, and COMPOSITE, which is the checksum of the parts'
// checksums with an optional "-PART_COUNT". `parts` has one entry for each Part of `root`.
Status CheckChecksum(const std::string& header_name, const std::string& declared_checksum,
                     pugi::xml_node root, const std::vector<S3Part>& parts) {
  const std::unique_ptr<Checksum> full_object = Checksum::CreateForHeader(header_name);
  const std::unique_ptr<Checksum> composite = Checksum::CreateForHeader(header_name);
  DEED_CHECK(composite != nullptr);  // RequestBody has rejected other algorithms.
  const size_t checksum_size = Checksum::CreateForHeader(header_name)->Finish().size();
  const std::string element_name =
      "Checksum" + absl::AsciiStrToUpper(header_name.substr(kAmzChecksumPrefix.size()));
  // The elements are optional, and without them only a read of the whole object could tell.
  const auto lacks_checksum = [&](pugi::xml_node part) {
    return !part.child(element_name.c_str());
  };
  if (std::ranges::any_of(root.children("Part"), lacks_checksum)) {
    return {};
  }
  bool is_combinable = true;
  auto part = parts.begin();
  for (const pugi::xml_node element : root.children("Part")) {
    std::string checksum;
    if (!absl::Base64Unescape(element.child_value(element_name.c_str()), &checksum) ||
        checksum.size() != checksum_size) {
      return MakeS3Error(S3ErrorCode::kInvalidDigest,
                         "{} of part {} must be the base64 encoding of {} bytes", element_name,
                         part->number, checksum_size);
    }
    composite->Update(checksum);
    is_combinable = full_object->Combine(checksum, part->info.size);
    ++part;
  }
  const std::string composite_text = absl::Base64Escape(composite->Finish());
  if (declared_checksum == composite_text ||
      declared_checksum == fmt::format("{}-{}", composite_text, parts.size()) ||
      (is_combinable && declared_checksum == absl::Base64Escape(full_object->Finish()))) {
    return {};
  }
  return MakeS3Error(S3ErrorCode::kBadDigest, "{} does not match the checksums of the parts",
                     header_name);
}

}  // namespace

Task<Status> CheckCompletedObject(const S3Call& call, pugi::xml_node root,
                                  const std::vector<S3PartReference>& references) {
  HttpHeaders headers = call.request.exchange.GetRequest().headers;
  std::erase_if(headers, std::not_fn(DescribesObject));
  if (headers.empty()) {
    co_return Status();
  }
  const auto uploaded_parts =
      co_await call.backend.ListParts(call.request, call.GetParameter("uploadId"));
  if (!uploaded_parts.ok()) {
    // An earlier try may have ended the upload, and then the backend knows the outcome.
    const bool has_ended =
        DescribeS3Error(uploaded_parts.status()).error == S3ErrorCode::kNoSuchUpload;
    co_return has_ended ? Status() : uploaded_parts.status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto parts, SelectParts(references, *uploaded_parts));
  for (auto& [name, value] : headers) {
    absl::AsciiStrToLower(&name);
    DEED_CO_RETURN_IF_ERROR(name == kObjectSizeHeader ? CheckSize(value, parts)
                                                      : CheckChecksum(name, value, root, parts));
  }
  co_return Status();
}

}  // namespace deed
