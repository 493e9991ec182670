import { useEffect, useRef } from "preact/hooks";

/** With 94 Hz per frequency bin, the bars cover the speech band. */
const BAR_COUNT = 36;
const BAR_PITCH = 18;
const BAR_WIDTH = 8;
const HEIGHT = 72;
/** The codec shares the main thread. Drawing at the display's rate doubles the CPU time of a call without a GPU. */
const DRAW_INTERVAL_MS = 80;
/** A late timer means that the main thread lacks CPU time. The next interval is at least this multiple of the delay. */
const BACKOFF_FACTOR = 20;
const MAX_DRAW_INTERVAL_MS = 1000;

/** Shows the spectrum of analyser, or a flat line without one. */
export function LevelMeter({ analyser, state }: { analyser: AnalyserNode | undefined; state: string }) {
  const canvas = useRef<HTMLCanvasElement>(null);
  useEffect(() => {
    const context = canvas.current?.getContext("2d");
    if (!context) return;
    context.fillStyle = getComputedStyle(context.canvas).color;
    const levels = new Uint8Array(BAR_COUNT);
    let timer: number | undefined;
    let dueAt = performance.now();
    const drawBars = () => {
      analyser?.getByteFrequencyData(levels);
      context.clearRect(0, 0, BAR_COUNT * BAR_PITCH, HEIGHT);
      context.beginPath();
      levels.forEach((level, index) => {
        const height = Math.max(BAR_WIDTH, (level / 255) ** 2 * HEIGHT);
        context.roundRect(index * BAR_PITCH, (HEIGHT - height) / 2, BAR_WIDTH, height, BAR_WIDTH / 2);
      });
      context.fill();
      const delay = Math.max(0, performance.now() - dueAt);
      const interval = Math.min(Math.max(DRAW_INTERVAL_MS, BACKOFF_FACTOR * delay), MAX_DRAW_INTERVAL_MS);
      dueAt = performance.now() + interval;
      if (analyser) timer = window.setTimeout(drawBars, interval);
    };
    drawBars();
    return () => clearTimeout(timer);
  }, [analyser, state]);
  return (
    <canvas ref={canvas} class="level-meter" width={BAR_COUNT * BAR_PITCH} height={HEIGHT} aria-hidden />
  );
}
