#include "server/json.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

constexpr size_t kMaxDepth = 8;

// Builds the tree within the limits. The library's own builder searches an object for each key,
// which takes quadratic time.
class JsonBuilder final : public nlohmann::json_sax<Json> {
 public:
  bool null() override { return AddValue(nullptr); }
  bool boolean(bool value) override { return AddValue(value); }
  bool number_integer(number_integer_t value) override { return AddValue(value); }
  bool number_unsigned(number_unsigned_t value) override { return AddValue(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override {
    return AddValue(value);
  }
  bool string(string_t& value) override { return AddValue(std::move(value)); }
  bool binary(binary_t& value) override { return AddValue(std::move(value)); }
  bool start_object(size_t /*size*/) override { return OpenContainer(); }
  bool start_array(size_t /*size*/) override { return OpenContainer(); }

  bool key(string_t& name) override {
    containers_.back().keys.push_back(std::move(name));
    return true;
  }

  bool end_array() override { return AddValue(CloseContainer().values); }

  bool end_object() override {
    Container container = CloseContainer();
    std::vector<std::string_view> keys(container.keys.begin(), container.keys.end());
    std::ranges::sort(keys);
    if (const auto duplicate = std::ranges::adjacent_find(keys); duplicate != keys.end()) {
      status_ =
          MakeError(StatusCode::kInvalidArgument, "duplicate JSON field {}", QuoteText(*duplicate));
      return false;
    }
    Json::object_t fields;
    fields.reserve(keys.size());
    for (size_t index = 0; index < container.keys.size(); ++index) {
      fields.emplace_back(std::move(container.keys[index]), std::move(container.values[index]));
    }
    return AddValue(std::move(fields));
  }

  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    constexpr size_t kMaxMessageBytes = 300;
    std::string_view message = error.what();
    message.remove_prefix(message.find(' ') + 1);  // The library's exception id.
    status_ = MakeError(StatusCode::kInvalidArgument, "malformed JSON: {}",
                        message.substr(0, kMaxMessageBytes));
    return false;
  }

  const Status& GetStatus() const { return status_; }
  Json TakeRoot() { return std::move(containers_.front().values.front()); }

 private:
  struct Container {
    std::vector<std::string> keys;  // None in an array.
    Json::array_t values;
  };

  bool CheckLimit(size_t count, size_t limit, std::string_view unit) {
    if (count > limit) {
      status_ = MakeError(StatusCode::kTooLarge, "JSON has more than {} {}", limit, unit);
    }
    return status_.ok();
  }

  bool AddValue(Json value) {
    containers_.back().values.push_back(std::move(value));
    return CheckLimit(++value_count_, kMaxJsonValueCount, "values");
  }

  bool OpenContainer() {
    containers_.emplace_back();
    return CheckLimit(containers_.size() - 1, kMaxDepth, "levels of nesting");
  }

  Container CloseContainer() {
    Container container = std::move(containers_.back());
    containers_.pop_back();
    return container;
  }

  Status status_;
  size_t value_count_ = 0;
  std::vector<Container> containers_ = std::vector<Container>(1);  // The first holds the root.
};

}  // namespace

Result<Json> ParseJsonObject(std::string_view text) {
  if (text.size() > kMaxJsonBytes) {
    return MakeError(StatusCode::kTooLarge, "JSON exceeds the limit of {} bytes", kMaxJsonBytes);
  }
  // The parser would take a NUL for the end of the text.
  if (text.contains('\0')) {
    return MakeError(StatusCode::kInvalidArgument,
                     "malformed JSON: it has a NUL byte; the encoding must be UTF-8, not UTF-16");
  }
  JsonBuilder builder;
  if (!Json::sax_parse(text, &builder)) {
    return builder.GetStatus();
  }
  Json value = builder.TakeRoot();
  if (!value.is_object()) {
    return MakeError(StatusCode::kInvalidArgument, "expected a JSON object, got {}",
                     value.type_name());
  }
  return value;
}

std::string FormatCompactJson(const Json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

std::string GetString(const Json& object, std::string_view key) {
  const auto field = object.find(key);
  return field != object.end() && field->is_string() ? field->get<std::string>() : "";
}

}  // namespace deed
