declare global {
  interface Window {
    /** Holds back all incoming WebSocket messages, as a stalled TCP connection does. */
    setDownlinkStalled(isStalled: boolean): void;
    /** Delays the WebSocket messages of each direction by half of roundTripMs. */
    setRoundTrip(roundTripMs: number): void;
    /** Limits each direction of the link that all WebSockets share. A message arrives when all of it has passed. */
    setBandwidth(bitsPerSecond: number): void;
    /** Makes the open WebSockets lose everything without closing, as after a change of the device's address. */
    changeNetwork(): void;
    /** Makes all WebSockets, open or new, lose everything. */
    setCoverage(hasCoverage: boolean): void;
    /** Loses the text messages of either direction that isLost selects, and returns the growing list of them. */
    loseMessages(isLost: (text: string) => boolean): string[];
  }
}

/** Defines the functions above. It runs in the page before its own scripts, so it must not refer to anything outside itself. */
export function installNetworkFaults(): void {
  let heldDeliveries: (() => void)[] | undefined;
  let oneWayMs = 0;
  let networkNumber = 0;
  let isCovered = true;
  let bytesPerMs = Infinity;
  let loseMessage: ((text: string) => boolean) | undefined;
  window.loseMessages = (isLost) => {
    const lostTexts: string[] = [];
    loseMessage = (text) => isLost(text) && lostTexts.push(text) > 0;
    return lostTexts;
  };
  const createLink = () => {
    const queue: (() => void)[] = [];
    let idleAt = 0;
    return (data: unknown, action: () => void) => {
      if (typeof data === "string" && loseMessage?.(data)) return;
      const size = typeof data === "string" ? data.length : (data as ArrayBuffer).byteLength;
      const now = performance.now();
      idleAt = Math.max(idleAt, now) + size / bytesPerMs;
      queue.push(action);
      if (idleAt + oneWayMs > now) setTimeout(() => queue.shift()?.(), idleAt + oneWayMs - now);
      else queue.shift()?.();
    };
  };
  const [passUplink, passDownlink] = [createLink(), createLink()];
  window.setBandwidth = (bitsPerSecond) => (bytesPerMs = bitsPerSecond / 8000);
  window.setDownlinkStalled = (isStalled) => {
    const deliveries = heldDeliveries;
    heldDeliveries = isStalled ? [] : undefined;
    deliveries?.forEach((deliverMessage) => deliverMessage());
  };
  window.setRoundTrip = (roundTripMs) => (oneWayMs = roundTripMs / 2);
  window.changeNetwork = () => (networkNumber += 1);
  window.setCoverage = (hasCoverage) => {
    isCovered = hasCoverage;
    window.changeNetwork();
    dispatchEvent(new Event(hasCoverage ? "online" : "offline"));
  };
  window.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      super(url);
      const ownNetworkNumber = isCovered ? networkNumber : -1;
      const send = this.send.bind(this);
      this.send = (data) => {
        if (ownNetworkNumber === networkNumber) passUplink(data, () => send(data));
      };
      this.addEventListener("message", (event: MessageEvent<unknown>) => {
        if (!event.isTrusted) return;
        event.stopImmediatePropagation();
        const deliverMessage = () =>
          void this.dispatchEvent(new MessageEvent("message", { data: event.data }));
        if (heldDeliveries) heldDeliveries.push(deliverMessage);
        else if (ownNetworkNumber === networkNumber) passDownlink(event.data, deliverMessage);
      });
    }
  };
}
