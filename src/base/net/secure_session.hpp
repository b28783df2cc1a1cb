// An authenticated, encrypted stream as a transformation between byte buffers. It touches no socket, so the caller
// chooses the size of each system call.
#pragma once

#include "net/network.hpp"

namespace tuvalo::net {

// One end of a connection. Any one thread may use it at a time.
class SecureSession {
 public:
  static constexpr size_t max_record_bytes = size_t{17} << 10;

  virtual ~SecureSession() = default;

  // Consumes `input` up to the end of the handshake, and appends to `output`, on failure too. Returns true when the
  // handshake is complete.
  [[nodiscard]] virtual Result<bool> continue_handshake(ByteView& input, Bytes& output) = 0;

  // The functions below require a complete handshake.
  virtual const std::optional<TlsCertificate>& get_peer_certificate() const = 0;
  virtual ChannelBinding export_channel_binding() const = 0;

  // Consumes all of `input`, keeping a partial record for the next call. `plaintext` must have room for
  // input.size() + max_record_bytes. Returns the plaintext size, and sets `end` if the stream ended after it.
  virtual size_t decrypt(ByteView input, MutableByteView plaintext, std::optional<CloseCause>& end) = 0;
  [[nodiscard]] virtual Result<> encrypt(ByteView plaintext, Bytes& output) = 0;
  virtual void write_close_notify(Bytes& output) = 0;
};

}  // namespace tuvalo::net
