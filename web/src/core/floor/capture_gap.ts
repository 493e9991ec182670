import { hasJumpedSince } from "../base/clock";

/** Exceeds the buffer of any audio device. A longer time without a frame means that speech is missing. */
export const MAX_CAPTURE_INTERVAL_MS = 500;

/** Returns whether the microphone has omitted speech between the frame of lastCapturedAt, if there is one, and time. */
export function isCaptureGap(lastCapturedAt: number | undefined, time: number): boolean {
  const start = lastCapturedAt ?? time;
  return time - start > MAX_CAPTURE_INTERVAL_MS && !hasJumpedSince(start);
}
