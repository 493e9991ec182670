const VOLUME = 0.16;
const RAMP_SECONDS = 0.005;

/** Each tone is a series of notes of equal duration. They differ in contour, rhythm and timbre. 0 Hz is a rest. */
export const TONES = {
  granted: { waveform: "sine", noteSeconds: 0.04, frequencies: [1050, 1320, 1580] },
  queued: { waveform: "sine", noteSeconds: 0.08, frequencies: [660, 0, 660] },
  refused: { waveform: "sawtooth", noteSeconds: 0.45, frequencies: [220] },
  revoked: { waveform: "square", noteSeconds: 0.09, frequencies: [880, 590, 390] },
  disconnected: { waveform: "triangle", noteSeconds: 0.22, frequencies: [440, 294, 0, 440, 294] },
  reconnected: { waveform: "triangle", noteSeconds: 0.12, frequencies: [294, 440] },
  incident: { waveform: "sine", noteSeconds: 0.11, frequencies: [784, 988, 784, 988] },
  groupChanged: { waveform: "sine", noteSeconds: 0.16, frequencies: [988, 784, 0, 988, 784] },
  fallback: { waveform: "triangle", noteSeconds: 0.12, frequencies: [1000, 500, 0, 1000, 500, 0, 1000, 500] },
  notLive: { waveform: "sawtooth", noteSeconds: 0.07, frequencies: [330, 0, 330, 0, 330] },
  voiceMessage: { waveform: "sawtooth", noteSeconds: 0.07, frequencies: [220, 220, 0, 880] },
  alarmSent: { waveform: "sine", noteSeconds: 0.06, frequencies: [523, 0, 523] },
  acknowledged: { waveform: "sine", noteSeconds: 0.18, frequencies: [523, 659, 784] },
  order: { waveform: "triangle", noteSeconds: 0.1, frequencies: [1175, 0, 1175, 0, 1568] },
  privateCall: { waveform: "sine", noteSeconds: 0.05, frequencies: [1760, 1320, 1760] },
  callEnded: { waveform: "sine", noteSeconds: 0.09, frequencies: [1320, 880, 660] },
  emergency: { waveform: "square", noteSeconds: 0.06, frequencies: [1400, 950, 1400, 950] },
} as const;

export type Tone = keyof typeof TONES;

export function synthesizeTone(context: AudioContext, tone: Tone): void {
  const { waveform, noteSeconds, frequencies } = TONES[tone];
  frequencies.forEach((frequency, index) => {
    if (frequency === 0) return;
    const startTime = context.currentTime + index * noteSeconds;
    const endTime = startTime + noteSeconds;
    const envelope = new GainNode(context, { gain: 0 });
    envelope.gain.setValueAtTime(0, startTime).linearRampToValueAtTime(VOLUME, startTime + RAMP_SECONDS);
    envelope.gain.setValueAtTime(VOLUME, endTime - RAMP_SECONDS).linearRampToValueAtTime(0, endTime);
    const oscillator = new OscillatorNode(context, { type: waveform, frequency });
    oscillator.connect(envelope).connect(context.destination);
    oscillator.onended = () => envelope.disconnect();
    oscillator.start(startTime);
    oscillator.stop(endTime);
  });
}
