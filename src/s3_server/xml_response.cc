#include "s3_server/xml_response.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <algorithm>
#include <sstream>

#include "s3_server/checksum.h"
#include "s3_server/object_headers.h"

namespace deed {

bool IsXmlText(std::string_view text) {
  const auto is_control = [](unsigned char c) {
    return c < 0x20 && c != '\t' && c != '\n' && c != '\r';
  };
  return std::ranges::none_of(text, is_control) && !text.contains("\uFFFE") &&
         !text.contains("\uFFFF");
}

void AppendEcho(pugi::xml_node parent, const char* name, std::string_view value) {
  if (IsXmlText(value)) {
    AppendElement(parent, name, value);
  }
}

void AppendTime(pugi::xml_node parent, const char* name, uint64_t time_ms) {
  const absl::Time time = absl::FromUnixMillis(static_cast<int64_t>(time_ms));
  AppendElement(parent, name, absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone()));
}

void AppendObjectVersion(pugi::xml_node parent, const S3ObjectInfo& info) {
  AppendTime(parent, "LastModified", info.modified_time_ms);
  AppendElement(parent, "ETag", QuoteEtag(info.etag));
}

void AppendObjectInfo(pugi::xml_node parent, const S3ObjectInfo& info) {
  AppendObjectVersion(parent, info);
  AppendElement(parent, "Size", info.size);
}

void AppendAccount(pugi::xml_node parent, const char* name) {
  AppendElement(parent.append_child(name), "ID", "deedstore");
}

void AppendChecksums(pugi::xml_node parent, const HttpHeaders& headers) {
  for (const auto& [name, value] : headers) {
    if (IsAmzChecksumHeader(name)) {
      AppendElement(parent, GetChecksumElementName(name).c_str(), value);
    }
  }
}

XmlResponse::XmlResponse(const char* root_name) : root_(document_.append_child(root_name)) {
  root_.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
}

HttpResponse XmlResponse::Serialize() const {
  std::ostringstream text;
  text << R"(<?xml version="1.0" encoding="UTF-8"?>)" << '\n';
  root_.print(text, "", pugi::format_raw);
  // pugixml leaves carriage returns in text unescaped, and parsers turn those into line feeds.
  return {.headers = {{"Content-Type", "application/xml"}},
          .body = Cord(absl::StrReplaceAll(text.str(), {{"\r", "&#13;"}}))};
}

HttpResponse MakeErrorResponse(const S3ErrorDescription& error,
                               std::initializer_list<std::pair<const char*, std::string>> details) {
  XmlResponse xml("Error");
  xml.root().remove_attribute("xmlns");
  xml.Append("Code", error.code);
  xml.Append("Message", IsXmlText(error.message) ? error.message : absl::CHexEscape(error.message));
  for (const auto& [name, value] : details) {
    xml.Append(name, value);
  }
  HttpResponse response = xml.Serialize();
  response.status = error.http_status;
  return response;
}

HttpResponse BuildErrorResponse(HttpExchange& exchange, const S3ErrorDescription& error) {
  HttpResponse common;
  AddCommonHeaders(exchange, common);
  const std::string& target = exchange.GetRequest().target;
  HttpResponse response =
      MakeErrorResponse(error, {{"Resource", absl::CHexEscape(target.substr(0, target.find('?')))},
                                {"RequestId", common.headers.front().second}});
  response.headers.insert(response.headers.end(), common.headers.begin(), common.headers.end());
  return response;
}

void AddCommonHeaders(HttpExchange& exchange, HttpResponse& response) {
  EventLoop& loop = exchange.GetLoop();
  response.headers.emplace_back("x-amz-request-id", EncodeHex(ViewBytes(loop.GenerateBytes<8>())));
  response.headers.emplace_back("Date", FormatHttpDate(loop.GetWallTimeMs()));
}

}  // namespace deed
