// The keys of control objects. ObjectId::ToKey gives those of collected objects.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "format/ids.h"

namespace deed {

inline constexpr const char* kPoolKey = "pool";
inline constexpr const char* kPeerSecretKey = "secret";
inline constexpr const char* kCollectorStateKey = "gc/state";

std::string GetMemberShardKey(uint32_t shard_index);

std::string GetHeadKey(LogId log);

// Returns nullopt for a key that GetHeadKey does not produce.
std::optional<LogId> ParseHeadKey(std::string_view key);

inline constexpr const char* kFenceDirectory = "fences/";

// The object that a sealer creates beside its write of the head (S131).
std::string GetFenceKey(LogId log);

inline constexpr std::string_view kUnloadedDirectoryPrefix = "unloaded/";
std::string GetUnloadedDirectoryKey(uint32_t directory_index);

inline constexpr const char* kRegistrationDirectory = "registrations/";

std::string GetRegistrationKey(LogId log);

// Returns nullopt for a key that GetRegistrationKey does not produce.
std::optional<LogId> ParseRegistrationKey(std::string_view key);

// A marker's key is this prefix and the key of its binding.
inline constexpr std::string_view kBindingMarkerPrefix = "created/";
// The same for a namespace that may never have been written.
inline constexpr std::string_view kUnwrittenMarkerPrefix = "unwritten/";

// The bytes of a name in one path component of its binding's key. Stores that map keys to files
// limit a component to 255 characters.
inline constexpr size_t kBindingComponentBytes = 100;

// Binding keys sort like their namespaces, and hold no character that a store treats specially.
std::string GetBindingKey(std::string_view namespace_name);

// The evidence that the binding of a namespace was created (S26).
std::string GetBindingMarkerKey(std::string_view namespace_name);

// Returns the common prefix of the binding keys of the namespaces that start with `prefix`.
std::string GetBindingKeyPrefix(std::string_view prefix);

// Returns the namespace of a binding key, or nullopt for any other key.
std::optional<std::string> ParseBindingKey(std::string_view key);

// Returns the first key of a pool's object in `message`, or an empty string. Every read error names
// the key of its object.
std::string FindObjectKey(const std::string& message);

}  // namespace deed
