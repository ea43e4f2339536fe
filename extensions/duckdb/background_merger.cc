#include "extensions/duckdb/background_merger.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "duckdb/storage/external_file_cache.hpp"
#include "extensions/duckdb/part_file_system.h"
#include "extensions/duckdb/stoppable_sleep.h"

namespace duckdb::deedstore {
namespace {

constexpr std::chrono::milliseconds kMergeInterval{500};

std::unique_ptr<DuckDB> OpenMergeDatabase() {
  DBConfig config;
  config.options.maximum_threads = 1;
  config.options.use_temporary_directory = false;
  config.options.autoinstall_known_extensions = false;
  config.options.autoload_known_extensions = false;
  auto database = std::make_unique<DuckDB>(nullptr, &config);
  database->GetFileSystem().RegisterSubSystem(CreatePartFileSystem());
  return database;
}

}  // namespace

BackgroundMerger::BackgroundMerger(Pool& pool, const SizeClass& size_class,
                                   BackgroundMerger* next_merger)
    : pool_(pool),
      size_class_(size_class),
      next_merger_(next_merger),
      thread_([this](const std::stop_token& token) { MergeUntilStopped(token); }) {}

void BackgroundMerger::ReportNewParts(const std::string& namespace_name, const DataParts& parts) {
  if (next_merger_ != nullptr) {
    next_merger_->ReportNewParts(namespace_name, parts);
  }
  const auto is_in_class = [&](const auto& part) { return size_class_.Contains(part->info.size); };
  if (std::ranges::none_of(parts, is_in_class)) {
    return;
  }
  const std::lock_guard lock(mutex_);
  scheduled_namespaces_.insert(namespace_name);
}

MergeStatistics BackgroundMerger::GetStatistics() {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

void BackgroundMerger::MergeUntilStopped(const std::stop_token& stop_token) {
  std::set<std::string> namespace_names;
  while (SleepUnlessStopped(stop_token, kMergeInterval)) {
    {
      const std::lock_guard lock(mutex_);
      namespace_names.merge(std::exchange(scheduled_namespaces_, {}));
    }
    std::erase_if(namespace_names, [&](const std::string& namespace_name) {
      return stop_token.stop_requested() || MergeOnce(namespace_name, stop_token);
    });
  }
}

bool BackgroundMerger::MergeOnce(const std::string& namespace_name,
                                 const std::stop_token& stop_token) {
  try {
    if (!database_) {
      database_ = OpenMergeDatabase();
    }
    // This also frees the entry that DuckDB keeps for every file that it has ever opened.
    ExternalFileCache::Get(*database_->instance).SetEnabled(false);
    Connection connection(*database_);
    connection.BeginTransaction();
    MergeResult result;
    connection.context->RunFunctionInTransaction([&] {
      const std::stop_callback interruption(stop_token, [&] { connection.Interrupt(); });
      result = MergeTable(*connection.context, pool_, namespace_name, size_class_);
    });
    if (!result.new_parts.empty()) {
      ReportNewParts(namespace_name, result.new_parts);
      const std::lock_guard lock(mutex_);
      ++statistics_.merge_count;
    }
    return result.is_finished;
  } catch (const std::exception& exception) {
    // The next write to the table schedules it again.
    const std::lock_guard lock(mutex_);
    ++statistics_.error_count;
    statistics_.last_error = namespace_name + ": " + ErrorData(exception).Message();
    return true;
  }
}

}  // namespace duckdb::deedstore
