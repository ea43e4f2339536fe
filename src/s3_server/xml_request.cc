#include "s3_server/xml_request.h"

#include <algorithm>

#include "base/names.h"
#include "s3_server/s3_error.h"

namespace deed {

Status CheckChildElements(pugi::xml_node parent,
                          std::initializer_list<std::string_view> single_names,
                          std::string_view repeated_name) {
  for (const pugi::xml_node child : parent.children()) {
    const std::string_view name = child.name();
    if (child.type() != pugi::node_element || name == repeated_name) {
      continue;
    }
    if (std::ranges::count(single_names, name) == 0) {
      return MakeS3Error(S3ErrorCode::kNotImplemented, "the element {} in {} is not supported",
                         QuoteText(name), parent.name());
    }
    if (child != parent.child(child.name())) {
      return MakeS3Error(S3ErrorCode::kMalformedXml, "{} has several {} elements", parent.name(),
                         name);
    }
  }
  return {};
}

Result<std::string> GetElementText(pugi::xml_node element) {
  std::string text;
  // A comment or a CDATA section splits the text into several nodes.
  for (const pugi::xml_node child : element.children()) {
    if (child.type() == pugi::node_element) {
      return MakeS3Error(S3ErrorCode::kMalformedXml, "{} must contain only text", element.name());
    }
    text += child.value();
  }
  return text;
}

}  // namespace deed
