#pragma once

namespace deed {

// Makes OpenSSL lack both algorithms for the rest of this process, as it does in FIPS mode.
void HideMd5AndX25519();

}  // namespace deed
