// Finds the system's certificate authorities. A bundled OpenSSL knows only the paths of the distribution that built it.
#pragma once

#include <filesystem>
#include <optional>

namespace tuvalo::net {

// The bundle of the common distributions under `root`. Returns nothing if SSL_CERT_FILE or SSL_CERT_DIR names the
// authorities, or if OpenSSL's default file exists.
std::optional<std::filesystem::path> find_certificate_bundle(const std::filesystem::path& root);

}  // namespace tuvalo::net
