// Sends signed requests to a gateway.
import { createHmac } from "node:crypto";
import http from "node:http";

import { waitUntil } from "./devnet.js";

export class Gateway {
  constructor(description) {
    Object.assign(this, description);
  }

  // Resolves to { status, body }.
  send(method, target, { headers = {}, body } = {}) {
    return new Promise((resolve, reject) => {
      const options = { method, agent: false, headers: { "X-MBX-APIKEY": this.api_key, ...headers } };
      const request = http.request(this.url + target, options, (response) => {
        let text = "";
        response.on("data", (chunk) => (text += chunk)).on("error", reject);
        response.on("end", () => resolve({ status: response.statusCode, body: JSON.parse(text) }));
      });
      request.on("error", reject).end(body);
    });
  }

  sign(text) {
    return createHmac("sha256", this.api_secret).update(text).digest("hex");
  }

  // A signed request. Resolves to the body, which holds `code` after an error.
  async call(method, path, parameters = {}, options = {}) {
    const query = new URLSearchParams({ timestamp: Date.now(), recvWindow: 60_000, ...parameters }).toString();
    return (await this.send(method, `${path}?${query}&signature=${this.sign(query)}`, options)).body;
  }

  waitForState(state) {
    return waitUntil(
      `the gateway is ${state}`,
      async () => (await this.send("GET", "/tuvalo/v1/status")).body.state === state,
    );
  }
}
