#include "server/json_writer.h"

#include <gtest/gtest.h>

#include "server/json.h"

namespace deed {
namespace {

TEST(JsonWriterTest, MatchesTheTreeForEveryByte) {
  for (int byte = 0; byte < 256; ++byte) {
    const std::string text = std::string("a") + static_cast<char>(byte);
    JsonWriter json(/*expected_bytes=*/0);
    json.BeginObject();
    json.AddString("text", text);
    json.BeginArray("list");
    for (const uint64_t value : {uint64_t{0}, UINT64_MAX}) {
      json.BeginObject();
      json.AddInteger("value", value);
      json.EndObject();
    }
    json.EndArray();
    json.BeginArray("empty");
    json.EndArray();
    json.AddString("utf8", "\xc3\xa9" + text);
    json.EndObject();
    const Json expected = {{"text", text},
                           {"list", {{{"value", 0}}, {{"value", UINT64_MAX}}}},
                           {"empty", Json::array()},
                           {"utf8", "\xc3\xa9" + text}};
    EXPECT_EQ(std::move(json).TakeLine(), FormatJson(expected));
  }
}

}  // namespace
}  // namespace deed
