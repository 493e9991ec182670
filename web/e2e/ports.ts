import { randomInt } from "node:crypto";
import dgram from "node:dgram";
import { once } from "node:events";
import net from "node:net";

// These match internal/deployment/localcluster/ports.go, so that concurrent Go tests respect the reservations.
const FIRST_PORT = 10000;
const LAST_PORT = 16383;
const LOCK_PORT_OFFSET = 10000;
const MAX_ATTEMPTS = 1000;
const LOOPBACK = "127.0.0.1";

export interface Reservation {
  port: number;
  /** Closing the lock ends the reservation. */
  lock: net.Server;
}

/** Reserves a loopback port that is free for UDP and TCP, and that no outgoing socket can take. */
export async function reservePort(): Promise<Reservation> {
  for (let attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
    const port = randomInt(FIRST_PORT, LAST_PORT + 1);
    const lock = net.createServer().listen(port + LOCK_PORT_OFFSET, LOOPBACK);
    if (
      (await waitForBind(lock)) &&
      (await probeBind(net.createServer().listen(port, LOOPBACK))) &&
      (await probeBind(dgram.createSocket("udp4").bind(port, LOOPBACK)))
    )
      return { port, lock };
    lock.close();
  }
  throw new Error(`no free loopback port in ${MAX_ATTEMPTS} attempts`);
}

/** Resolves to whether the socket was bound. */
function waitForBind(socket: net.Server | dgram.Socket): Promise<boolean> {
  return once(socket, "listening").then(
    () => true,
    () => false,
  );
}

/** Like waitForBind, but also closes the socket. */
async function probeBind(socket: net.Server | dgram.Socket): Promise<boolean> {
  const isBound = await waitForBind(socket);
  await once(socket.close(), "close");
  return isBound;
}
