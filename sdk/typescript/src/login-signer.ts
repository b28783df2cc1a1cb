// Makes logins. The account's key signs one delegation to a random connection key, which signs each connection.
import { randomBytes } from "@noble/hashes/utils.js";

import type { ChainVerifier } from "./chain-verifier.js";
import { encode } from "./codec.js";
import { deriveScalar } from "./crypto/keys.js";
import type { Signer } from "./crypto/keys.js";
import { SigningKey } from "./crypto/schnorr.js";
import { LoginStatement } from "./schema/messages.js";
import type { Login, TraderMessage } from "./schema/messages.js";

export class LoginSigner {
  private readonly connectionKey = new SigningKey(deriveScalar(randomBytes(32)));
  private readonly login: Login;

  constructor(
    private readonly verifier: ChainVerifier,
    { key, accountId: account }: Signer,
  ) {
    const statement = encode(LoginStatement, { connectionKey: this.connectionKey.publicKey, account });
    const signature = key.signDigest(verifier.computeDigest("tuvalo/login-delegation", statement));
    this.login = { account, key: key.publicKey, signature };
  }

  signRequest(channelBinding: Uint8Array): TraderMessage {
    const digest = this.verifier.computeDigest("tuvalo/connection", channelBinding);
    return {
      kind: "loginRequest",
      logins: [this.login],
      connectionKey: this.connectionKey.publicKey,
      connectionSignature: this.connectionKey.signDigest(digest),
    };
  }
}
