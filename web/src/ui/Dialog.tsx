import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { describeError } from "../view/text";

interface DialogProps {
  title: string;
  /** The dialog closes when run succeeds, and shows its error otherwise. */
  action?: { label: string; isEnabled: boolean; run: () => Promise<unknown> };
  onClose: () => void;
  children: ComponentChildren;
}

export function Dialog({ title, action, onClose, children }: DialogProps) {
  const dialog = useRef<HTMLDialogElement>(null);
  const [error, setError] = useState("");
  const [isPending, setPending] = useState(false);
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const runAction = () => {
    setPending(true);
    void action
      ?.run()
      .then(onClose, (failure: unknown) => setError(describeError(failure)))
      .finally(() => setPending(false));
  };
  // There is no form, so Enter in a text field never runs the action.
  return (
    <dialog ref={dialog} aria-label={title} onClose={onClose}>
      <h1>{title}</h1>
      <div class="dialog-content">{children}</div>
      {error && (
        <p class="error" role="alert">
          {error}
        </p>
      )}
      <footer>
        <button class="button" onClick={onClose}>
          {action ? "Cancel" : "Close"}
        </button>
        {action && (
          <button class="button primary" disabled={isPending || !action.isEnabled} onClick={runAction}>
            {action.label}
          </button>
        )}
      </footer>
    </dialog>
  );
}
