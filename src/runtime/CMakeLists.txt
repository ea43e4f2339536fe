deed_add_layer(runtime deed_base OpenSSL::Crypto PkgConfig::isal Threads::Threads)
