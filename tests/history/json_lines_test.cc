#include "history/json_lines.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "history_builder.h"
#include "reference_model.h"

namespace deed::history {
namespace {

Result<std::vector<Event>> ReadEvents(const std::string& text) {
  std::istringstream input(text);
  std::vector<Event> events;
  const Status status = ReadJsonLines(input, [&](const Event& event) { events.push_back(event); });
  return status.ok() ? Result<std::vector<Event>>(events) : status;
}

TEST(JsonLinesTest, RoundTripsEveryKindOfEvent) {
  std::vector<Event> events = GenerateLegalHistory({.step_count = 1000});
  events.emplace_back(CreateCommitted(1, {0, 1}, {CreatePut("\"é\"\n", ~uint64_t{0})}));
  std::string text;
  for (const Event& event : events) {
    AppendJsonLine(event, text);
  }
  const Result<std::vector<Event>> parsed = ReadEvents(text);
  ASSERT_TRUE(parsed.ok()) << parsed.status().message();
  EXPECT_TRUE(*parsed == events);
}

TEST(JsonLinesTest, AcceptsByteOrderMarkCrlfAndNoFinalNewline) {
  const std::string line =
      R"({"event":"resolve","start_ns":1,"end_ns":2,"namespace":"t","name":"a"})";
  const Result<std::vector<Event>> parsed = ReadEvents("\xEF\xBB\xBF" + line + "\r\n\r\n" + line);
  ASSERT_TRUE(parsed.ok()) << parsed.status().message();
  EXPECT_TRUE(*parsed == std::vector<Event>(2, CreateAbsent({1, 2}, "a")));
}

TEST(JsonLinesTest, ErrorNamesLineAndField) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"event":"resolve")", "line 2: expected a JSON object"},
      {R"({"event":"write"})", "line 2: event: must be one of"},
      {R"({"event":"read","start_ns":1})", "line 2: end_ns is missing"},
      {R"({"event":"read","start_ns":"1"})", "line 2: start_ns: must be an integer"},
      {R"({"event":"try","start_ns":1,"end_ns":2,"operation_id":7})", "line 2: operation_id: "},
      {R"({"event":"listing","start_ns":1,"end_ns":2,"namespace":"t","parts":[7]})",
       "line 2: parts: name is missing"},
      {R"({"event":"resolve","start_ns":3,"end_ns":2,"namespace":"t","name":"a"})",
       "line 2: end_ns is less than start_ns"}};
  for (const auto& [line, expected_message] : cases) {
    EXPECT_THAT(ReadEvents("\n" + line).status().message(), testing::StartsWith(expected_message));
  }
}

}  // namespace
}  // namespace deed::history
