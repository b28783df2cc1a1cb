// libsecp256k1's BIP-340 and OpenSSL's SHA-256 as a Node-API addon. src/crypto/addon.ts declares its functions.
#include <node_api.h>
#include <openssl/evp.h>
#include <secp256k1_schnorrsig.h>
#include <sys/random.h>

enum { max_argument_count = 4, any_size = 0 };

// Returns the calling thread's context, and the bytes of each argument. Unless each of the `count` arguments is a
// Uint8Array of its size in `sizes`, it throws a TypeError and returns null. Each `any_size` becomes the actual size.
static secp256k1_context* read_arguments(napi_env environment, napi_callback_info call, size_t count, size_t sizes[],
                                         void* bytes[]) {
  napi_value values[max_argument_count];
  size_t capacity = max_argument_count;
  void* context = NULL;
  bool is_valid = napi_get_cb_info(environment, call, &capacity, values, NULL, &context) == napi_ok;
  for (size_t index = 0; is_valid && index < count; ++index) {
    napi_typedarray_type type = napi_int8_array;
    size_t size = 0;
    is_valid =
        napi_get_typedarray_info(environment, values[index], &type, &size, &bytes[index], NULL, NULL) == napi_ok &&
        type == napi_uint8_array && (size == sizes[index] || sizes[index] == any_size);
    sizes[index] = size;
  }
  if (is_valid) return context;
  napi_throw_type_error(environment, NULL,
                        "expected a Uint8Array of 32 bytes for a key or a digest, and of 64 for a signature");
  return NULL;
}

static napi_value make_boolean(napi_env environment, bool value) {
  napi_value result = NULL;
  napi_get_boolean(environment, value, &result);
  return result;
}

static napi_value create_keypair(napi_env environment, napi_callback_info call) {
  enum { keypair, secret, count };
  void* bytes[count];
  size_t sizes[count] = {sizeof(secp256k1_keypair), 32};
  const secp256k1_context* context = read_arguments(environment, call, count, sizes, bytes);
  if (context == NULL) return NULL;
  return make_boolean(environment, secp256k1_keypair_create(context, bytes[keypair], bytes[secret]));
}

static napi_value sign_digest(napi_env environment, napi_callback_info call) {
  enum { signature, digest, keypair, count };
  void* bytes[count];
  size_t sizes[count] = {64, 32, sizeof(secp256k1_keypair)};
  const secp256k1_context* context = read_arguments(environment, call, count, sizes, bytes);
  if (context == NULL) return NULL;
  const unsigned char auxiliary[32] = {0};
  return make_boolean(environment,
                      secp256k1_schnorrsig_sign32(context, bytes[signature], bytes[digest], bytes[keypair], auxiliary));
}

static napi_value verify_signature(napi_env environment, napi_callback_info call) {
  enum { signature, digest, public_key, count };
  void* bytes[count];
  size_t sizes[count] = {64, 32, 32};
  const secp256k1_context* context = read_arguments(environment, call, count, sizes, bytes);
  if (context == NULL) return NULL;
  secp256k1_xonly_pubkey point;
  return make_boolean(environment,
                      secp256k1_xonly_pubkey_parse(context, &point, bytes[public_key]) &&
                          secp256k1_schnorrsig_verify(context, bytes[signature], bytes[digest], sizes[digest], &point));
}

static napi_value hash_each(napi_env environment, napi_callback_info call) {
  enum { digests, prefix, inputs, suffix, count, digest_size = 32 };
  void* bytes[count];
  size_t sizes[count] = {any_size, any_size, any_size, any_size};
  if (read_arguments(environment, call, count, sizes, bytes) == NULL) return NULL;
  const size_t input_count = sizes[digests] / digest_size;
  EVP_MD_CTX* hasher = EVP_MD_CTX_new();
  bool is_valid = hasher != NULL && EVP_DigestInit_ex(hasher, EVP_sha256(), NULL);
  for (size_t index = 0; is_valid && index < input_count; ++index) {
    const size_t input_size = sizes[inputs] / input_count;
    is_valid = EVP_DigestInit_ex(hasher, NULL, NULL) && EVP_DigestUpdate(hasher, bytes[prefix], sizes[prefix]) &&
               EVP_DigestUpdate(hasher, (const char*)bytes[inputs] + index * input_size, input_size) &&
               EVP_DigestUpdate(hasher, bytes[suffix], sizes[suffix]) &&
               EVP_DigestFinal_ex(hasher, (unsigned char*)bytes[digests] + index * digest_size, NULL);
  }
  EVP_MD_CTX_free(hasher);
  return make_boolean(environment, is_valid);
}

static void destroy_context(void* context) { secp256k1_context_destroy(context); }

// Runs once in each thread that loads the addon. The seed blinds signing against side channels.
NAPI_MODULE_INIT() {
  secp256k1_context* context = secp256k1_context_create(SECP256K1_CONTEXT_NONE);
  const napi_property_descriptor functions[] = {
      {.utf8name = "createKeypair", .method = create_keypair, .data = context},
      {.utf8name = "signDigest", .method = sign_digest, .data = context},
      {.utf8name = "verifySignature", .method = verify_signature, .data = context},
      {.utf8name = "hashEach", .method = hash_each, .data = context},
  };
  unsigned char seed[32];
  if (napi_add_env_cleanup_hook(env, destroy_context, context) != napi_ok || getentropy(seed, sizeof seed) != 0 ||
      !secp256k1_context_randomize(context, seed) ||
      napi_define_properties(env, exports, sizeof functions / sizeof functions[0], functions) != napi_ok) {
    napi_throw_error(env, NULL, "cannot initialize libsecp256k1");
  }
  return exports;
}
