#include "server/json.h"

#include <set>
#include <vector>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

constexpr size_t kMaxDepth = 8;
constexpr size_t kMaxKeysPerObject = 64;
constexpr size_t kMaxValueCount = 1'000'000;

// Checks the text before any tree is built.
class JsonValidator final : public nlohmann::json_sax<Json> {
 public:
  bool null() override { return CountValue(); }
  bool boolean(bool /*value*/) override { return CountValue(); }
  bool number_integer(number_integer_t /*value*/) override { return CountValue(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return CountValue(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override {
    return CountValue();
  }
  bool string(string_t& /*value*/) override { return CountValue(); }
  bool binary(binary_t& /*value*/) override { return CountValue(); }
  bool start_object(size_t /*size*/) override { return OpenContainer(); }
  bool start_array(size_t /*size*/) override { return OpenContainer(); }
  bool end_object() override { return CloseContainer(); }
  bool end_array() override { return CloseContainer(); }

  bool key(string_t& name) override {
    if (!open_keys_.back().insert(name).second) {
      status_ = MakeError(StatusCode::kInvalidArgument, "duplicate JSON field {}", QuoteText(name));
      return false;
    }
    return CheckLimit(open_keys_.back().size(), kMaxKeysPerObject, "fields in one object");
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

 private:
  bool CheckLimit(size_t count, size_t limit, std::string_view unit) {
    if (count > limit) {
      status_ = MakeError(StatusCode::kTooLarge, "JSON has more than {} {}", limit, unit);
    }
    return status_.ok();
  }

  bool CountValue() { return CheckLimit(++value_count_, kMaxValueCount, "values"); }

  bool OpenContainer() {
    open_keys_.emplace_back();
    return CountValue() && CheckLimit(open_keys_.size(), kMaxDepth, "levels of nesting");
  }

  bool CloseContainer() {
    open_keys_.pop_back();
    return true;
  }

  Status status_;
  size_t value_count_ = 0;
  std::vector<std::set<std::string>> open_keys_;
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
  JsonValidator validator;
  if (!Json::sax_parse(text, &validator)) {
    return validator.GetStatus();
  }
  Json value = Json::parse(text, nullptr, /*allow_exceptions=*/false);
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
