tuvalo_add_library(crypto PUBLIC tuvalo_util OpenSSL::Crypto PRIVATE PkgConfig::secp256k1 PkgConfig::sodium TEST Boost::json)
