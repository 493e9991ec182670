declare global {
  interface Window {
    /** Holds back all incoming WebSocket messages, as a stalled TCP connection does. */
    setDownlinkStalled(isStalled: boolean): void;
    /** Delays the WebSocket messages of each direction by half of roundTripMs. */
    setRoundTrip(roundTripMs: number): void;
    /** Makes the open WebSockets lose everything without closing, as after a change of the device's address. */
    changeNetwork(): void;
    /** Makes all WebSockets, open or new, lose everything. */
    setCoverage(hasCoverage: boolean): void;
  }
}

/** Defines the functions above. It runs in the page before its own scripts, so it must not refer to anything outside itself. */
export function installNetworkFaults(): void {
  let heldDeliveries: (() => void)[] | undefined;
  let oneWayMs = 0;
  let networkNumber = 0;
  let isCovered = true;
  const delay = (action: () => void) => (oneWayMs > 0 ? setTimeout(action, oneWayMs) : action());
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
        if (ownNetworkNumber === networkNumber) delay(() => send(data));
      };
      this.addEventListener("message", (event: MessageEvent<unknown>) => {
        if (!event.isTrusted) return;
        event.stopImmediatePropagation();
        const deliverMessage = () =>
          void this.dispatchEvent(new MessageEvent("message", { data: event.data }));
        if (heldDeliveries) heldDeliveries.push(deliverMessage);
        else if (ownNetworkNumber === networkNumber) delay(deliverMessage);
      });
    }
  };
}
