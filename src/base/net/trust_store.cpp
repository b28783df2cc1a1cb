#include "net/trust_store.hpp"

#include <openssl/x509.h>

#include <cstdlib>

namespace tuvalo::net {

std::optional<std::filesystem::path> find_certificate_bundle(const std::filesystem::path& root) {
  for (const char* variable : {X509_get_default_cert_file_env(), X509_get_default_cert_dir_env()}) {
    if (std::getenv(variable) != nullptr) return std::nullopt;  // NOLINT(concurrency-mt-unsafe)
  }
  std::error_code error;
  if (exists(root / std::filesystem::path(X509_get_default_cert_file()).relative_path(), error)) return std::nullopt;
  // Debian and Arch; Fedora and RHEL; openSUSE; Alpine.
  for (const char* path : {"etc/ssl/certs/ca-certificates.crt", "etc/pki/tls/certs/ca-bundle.crt",
                           "etc/ssl/ca-bundle.pem", "etc/ssl/cert.pem"}) {
    if (exists(root / path, error)) return root / path;
  }
  return std::nullopt;
}

}  // namespace tuvalo::net
