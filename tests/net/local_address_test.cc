#include "net/local_address.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

TEST(LocalAddressTest, PrivateNetworksEndAtTheirBounds) {
  for (const char* address :
       {"10.0.0.0", "10.255.255.255", "172.16.0.0", "172.31.255.255", "192.168.0.1", "100.64.0.0",
        "100.127.255.255", "fc00::", "fdff::1"}) {
    EXPECT_TRUE(IsPrivateAddress(address)) << address;
  }
  for (const char* address :
       {"11.0.0.0", "172.15.255.255", "172.32.0.0", "192.0.2.1", "100.128.0.0", "0.0.0.0",
        "127.0.0.1", "::", "fe80::1", "2001:db8::1", "", "host"}) {
    EXPECT_FALSE(IsPrivateAddress(address)) << address;
  }
}

TEST(LocalAddressTest, LinkLocalNetworksEndAtTheirBounds) {
  for (const char* address : {"169.254.0.0", "169.254.255.255", "fe80::1", "febf::1"}) {
    EXPECT_TRUE(IsLinkLocalAddress(address)) << address;
  }
  for (const char* address : {"169.253.255.255", "169.255.0.0", "fec0::1", "::1", "", "host"}) {
    EXPECT_FALSE(IsLinkLocalAddress(address)) << address;
  }
}

TEST(LocalAddressTest, LoopbackDestinationSelectsLoopback) {
  EXPECT_EQ(FindSourceAddresses({"127.0.0.1", 9000})->front(), "127.0.0.1");
  EXPECT_EQ(FindSourceAddresses({"localhost", 9000})->front(), "127.0.0.1");
}

}  // namespace
}  // namespace deed
