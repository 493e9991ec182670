// Worker that exchanges the payloads of one audio track with the page. A browser cannot send a packet at will, so
// each datagram replaces a frame of a silent track, and the other frames are dropped.
import type { Bytes } from "./format";
import { SlotQueue } from "./slot_queue";

// TypeScript's DOM library does not declare DedicatedWorkerGlobalScope.
interface Transformer {
  readable: ReadableStream<RTCEncodedAudioFrame>;
  writable: WritableStream<RTCEncodedAudioFrame>;
  options: "send" | "receive";
}
declare const self: {
  onmessage: (event: MessageEvent<Bytes>) => void;
  onrtctransform: (event: { transformer: Transformer }) => void;
  postMessage(datagram: Bytes): void;
};

const queue = new SlotQueue();

function fillSlot(frame: RTCEncodedAudioFrame, output: TransformStreamDefaultController): void {
  const payload = queue.take();
  if (payload) output.enqueue(Object.assign(frame, { data: payload.buffer }));
}

/** The frame goes no further, so the browser's own jitter buffer and decoder never see it. */
function passDatagram({ data }: RTCEncodedAudioFrame): void {
  self.postMessage(new Uint8Array(data));
}

self.onmessage = ({ data }) => queue.add(data);
self.onrtctransform = ({ transformer: { readable, writable, options } }) => {
  const transform = new TransformStream({ transform: options === "send" ? fillSlot : passDatagram });
  readable
    .pipeThrough(transform)
    .pipeTo(writable)
    .catch(() => undefined); // The path has closed.
};
