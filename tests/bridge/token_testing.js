// Gives a devnet's token the behaviour of TestToken, which has the same storage layout.
import { compileContracts } from "../../contracts/compile.js";
import { Contract } from "./evm_client.js";

const { abi, bytecode } = compileContracts(["tests/bridge/TestContracts.sol"]).TestToken;

/** `client` needs an account with gas. */
export async function installTestToken(client, address) {
  await client.setCode({ address, bytecode: (await client.call({ data: bytecode })).data });
  const token = new Contract(client, abi, address);
  await token.send("setTransferResult", true);
  return token;
}
