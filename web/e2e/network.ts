declare global {
  interface Window {
    /** Holds back all incoming WebSocket messages and datagrams, as a stalled radio does. */
    setDownlinkStalled(isStalled: boolean): void;
    /** Delays the messages and datagrams of each direction by half of roundTripMs. */
    setRoundTrip(roundTripMs: number): void;
    /** Limits each direction of the link that all connections share. A message arrives when all of it has passed. */
    setBandwidth(bitsPerSecond: number): void;
    /** Makes the open connections lose everything without closing, as after a change of the device's address. */
    changeNetwork(): void;
    /** Makes all connections, open or new, lose everything. */
    setCoverage(hasCoverage: boolean): void;
    /** Holds back the incoming WebSocket messages alone, as TCP does behind a lost segment. */
    setSocketsStalled(isStalled: boolean): void;
    /** Loses each datagram of either direction for which isLost returns true. */
    loseDatagrams(isLost: () => boolean): void;
    /**
     * Loses the text messages of either direction that isLost selects, and returns the growing list of them.
     * The page must lack WebRTC.
     */
    loseMessages(isLost: (text: string) => boolean): string[];
  }
}

/** Defines the functions above. It runs in the page before its own scripts, so it must not refer to anything outside itself. */
export function installNetworkFaults(): void {
  // The test host may have only loopback, which a browser reports as offline.
  Object.defineProperty(navigator, "onLine", { value: true });
  let heldDeliveries: (() => void)[] | undefined;
  let holdsDatagrams = false;
  let isDatagramLost = () => false;
  window.loseDatagrams = (isLost) => (isDatagramLost = isLost);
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
    holdsDatagrams = isStalled;
    window.setSocketsStalled(isStalled);
  };
  window.setSocketsStalled = (isStalled) => {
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
  /** Impairs what target receives, and returns the impaired form of its send function. */
  function impairPath<Data>(target: EventTarget, send: (data: Data) => void, isDatagram: boolean) {
    const ownNetworkNumber = isCovered ? networkNumber : -1;
    target.addEventListener("message", (event) => {
      if (!event.isTrusted) return;
      event.stopImmediatePropagation();
      const { data } = event as MessageEvent<unknown>;
      const deliverMessage = () => void target.dispatchEvent(new MessageEvent("message", { data }));
      if (isDatagram && isDatagramLost()) return;
      if (heldDeliveries && (holdsDatagrams || !isDatagram)) heldDeliveries.push(deliverMessage);
      else if (ownNetworkNumber === networkNumber) passDownlink(data, deliverMessage);
    });
    return (data: Data) => {
      if (ownNetworkNumber === networkNumber && !(isDatagram && isDatagramLost()))
        passUplink(data, () => send(data));
    };
  }
  window.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      super(url);
      this.send = impairPath(this, this.send.bind(this), false);
    }
  };
  window.Worker = class extends Worker {
    constructor(url: string | URL, options?: WorkerOptions) {
      super(url, options);
      if (url === "/assets/transform.js")
        this.postMessage = impairPath(this, this.postMessage.bind(this), true);
    }
  };
}
