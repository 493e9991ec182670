import { Calendar } from "lucide-preact";
import { useRef } from "preact/hooks";

/** A text field, because a native one takes no date without a time, and reports a partial entry as empty. */
export function TimeField(props: { label: string; value: string; onChange: (text: string) => void }) {
  const { label, value, onChange } = props;
  const picker = useRef<HTMLInputElement>(null);
  return (
    <div class="field">
      {label}
      <div class="row time-field">
        <input
          aria-label={label}
          placeholder="YYYY-MM-DD hh:mm"
          value={value}
          onInput={(event) => onChange(event.currentTarget.value)}
        />
        <input ref={picker} type="date" onChange={(event) => onChange(event.currentTarget.value)} />
        <button class="icon-button" title="Choose a day" onClick={() => picker.current?.showPicker()}>
          <Calendar />
        </button>
      </div>
    </div>
  );
}
