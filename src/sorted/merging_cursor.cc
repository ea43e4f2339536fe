#include "sorted/merging_cursor.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <string>

namespace deed {

template <typename Move>
CursorState MergingCursor::MoveInputs(Move move) {
  std::erase_if(input_indexes_, [&](size_t input_index) {
    const CursorState state = move(*inputs_[input_index]);
    if (state == CursorState::kAtEntry) {
      heap_.emplace_back(inputs_[input_index]->GetKey(), input_index);
      std::ranges::push_heap(heap_, std::greater());
    }
    return state != CursorState::kMissingBlock;
  });
  if (!input_indexes_.empty()) {
    return CursorState::kMissingBlock;
  }
  if (heap_.empty()) {
    return CursorState::kAtEnd;
  }
  const std::string_view key = heap_.front().first;
  while (!heap_.empty() && heap_.front().first == key) {
    input_indexes_.push_back(heap_.front().second);
    std::ranges::pop_heap(heap_, std::greater());
    heap_.pop_back();
  }
  return CursorState::kAtEntry;
}

CursorState MergingCursor::Seek(std::string_view key) {
  heap_.clear();
  input_indexes_.resize(inputs_.size());
  std::iota(input_indexes_.begin(), input_indexes_.end(), 0);
  // `key` may belong to an input, whose move frees it.
  return MoveInputs([key = std::string(key)](EntryCursor& input) { return input.Seek(key); });
}

CursorState MergingCursor::Advance() {
  return MoveInputs([](EntryCursor& input) { return input.Advance(); });
}

}  // namespace deed
