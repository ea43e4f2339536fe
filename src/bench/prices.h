// The prices of S3 in us-east-1.
#pragma once

namespace deed::bench {

inline constexpr double kDollarsPerMillionPuts = 5;  // And LISTs.
inline constexpr double kDollarsPerMillionGets = 0.4;
inline constexpr double kDollarsPerCrossZoneGb = 0.02;

// The requests to the zonal buckets.
struct ZonalUsage {
  // Returns the dollars for a million times this usage. A segment is stored for about 15 minutes.
  double GetDollarsPerMillion() const {
    constexpr double kStorageDollarsPerGb = 0.11 * 15 / (30 * 24 * 60);
    return (1.13 * put_count) + (0.03 * get_count) +
           (((0.0032 + kStorageDollarsPerGb) * sent_bytes + 0.0006 * received_bytes) / 1000);
  }

  double put_count = 0;
  double get_count = 0;
  double sent_bytes = 0;
  double received_bytes = 0;
};

}  // namespace deed::bench
