#pragma once

#include <fmt/core.h>

#include <initializer_list>
#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <utility>

#include "net/http_message.h"
#include "s3_server/s3_backend.h"
#include "s3_server/s3_error.h"

namespace deed {

// Appends an element whose text is `value`.
template <typename Value>
void AppendElement(pugi::xml_node parent, const char* name, const Value& value) {
  parent.append_child(name).text().set(fmt::format("{}", value).c_str());
}

// Returns false if the UTF-8 `text` has a character that XML 1.0 lacks. One such character, even
// as a reference, makes parsers reject the whole response.
bool IsXmlText(std::string_view text);

// Repeats a bucket name or a key of the request. Omits the element if XML cannot hold `value`.
void AppendEcho(pugi::xml_node parent, const char* name, std::string_view value);

void AppendTime(pugi::xml_node parent, const char* name, uint64_t time_ms);

// Appends the elements LastModified and ETag.
void AppendObjectVersion(pugi::xml_node parent, const S3ObjectInfo& info);

// Appends the elements LastModified, ETag and Size.
void AppendObjectInfo(pugi::xml_node parent, const S3ObjectInfo& info);

// Appends an element such as Owner or Initiator. One account owns everything.
void AppendAccount(pugi::xml_node parent, const char* name);

// Appends an element such as ChecksumCRC32 for each x-amz-checksum-* header in `headers`.
void AppendChecksums(pugi::xml_node parent, const HttpHeaders& headers);

class XmlResponse {
 public:
  // The root is in the S3 namespace.
  explicit XmlResponse(const char* root_name);

  pugi::xml_node root() const { return root_; }

  // Appends an element to the root.
  template <typename Value>
  void Append(const char* name, const Value& value) {
    AppendElement(root_, name, value);
  }

  HttpResponse Serialize() const;

 private:
  pugi::xml_document document_;
  pugi::xml_node root_;
};

// `details` are further elements of the error document.
HttpResponse MakeErrorResponse(
    const S3ErrorDescription& error,
    std::initializer_list<std::pair<const char*, std::string>> details = {});

// Like MakeErrorResponse, with the resource, the request id and the common headers.
HttpResponse BuildErrorResponse(HttpExchange& exchange, const S3ErrorDescription& error);

// Adds x-amz-request-id, and the Date with which SDKs correct the skew of their clock.
void AddCommonHeaders(HttpExchange& exchange, HttpResponse& response);

}  // namespace deed
