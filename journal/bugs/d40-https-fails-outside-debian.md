# D40: the tarball's HTTPS fails outside Debian

**Found by** an independent tester (a model), on real processes. No HTTPS URL opened on a system without `/usr/lib/ssl`.

**Cause.** The bundled OpenSSL looks for certificate authorities only where Debian keeps them.

**Fix.** If that file is absent, and neither `SSL_CERT_FILE` nor `SSL_CERT_DIR` is set, the client loads the bundle at the path of Arch, Fedora, openSUSE or Alpine.

**Test.** `TrustStoreTest`.

**Cost.** None.
