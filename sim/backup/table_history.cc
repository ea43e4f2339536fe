#include "sim/backup/table_history.h"

#include <algorithm>

namespace deed::sim {

TableHistory::TableHistory(const std::vector<std::string>& table_names) {
  for (const std::string& name : table_names) {
    states_[name].emplace_back();
    acknowledged_positions_[name] = 0;
  }
}

void TableHistory::BeginTransaction(const PoolContent& changes) {
  TablePositions positions;
  for (const auto& [name, content] : changes) {
    positions[name] = states_.at(name).size();
  }
  for (const auto& [name, content] : changes) {
    states_.at(name).push_back({content, positions});
  }
}

void TableHistory::EndTransaction(bool is_committed) {
  for (auto& [name, states] : states_) {
    size_t& position = acknowledged_positions_.at(name);
    position = is_committed ? states.size() - 1 : position;
    states.resize(position + 1);
  }
}

const NamespaceContent& TableHistory::GetLatestContent(const std::string& table_name) const {
  return states_.at(table_name).back().content;
}

// Each constraint only raises positions, so their fixed point is the least solution.
Result<TablePositions> TableHistory::FindPositions(PoolContent content,
                                                   TablePositions min_positions,
                                                   bool is_atomic) const {
  for (TablePositions previous; previous != min_positions;) {
    previous = min_positions;
    for (auto& [name, position] : min_positions) {
      const std::vector<State>& states = states_.at(name);
      const auto match = std::ranges::find(states.begin() + static_cast<ptrdiff_t>(position),
                                           states.end(), content[name], &State::content);
      if (match == states.end()) {
        return MakeError(StatusCode::kNotFound,
                         "the {} parts of {} are no state from position {} on",
                         content[name].size(), name, position);
      }
      position = match - states.begin();
      for (size_t index = 0; is_atomic && index <= position; ++index) {
        for (const auto& [other_name, other_position] : states[index].transaction_positions) {
          min_positions.at(other_name) = std::max(min_positions.at(other_name), other_position);
        }
      }
    }
  }
  return min_positions;
}

}  // namespace deed::sim
