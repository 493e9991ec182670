import { createContext, createPortal, type ComponentChildren } from "preact";
import { useContext, useLayoutEffect, useRef, useState } from "preact/hooks";
import { describeError } from "../view/text";
import { useSettled } from "./settling";

/** The element that contains every dialog. Workspace places it over the tabs. */
export const DialogHost = createContext<HTMLElement>(document.body);

interface DialogProps {
  title: string;
  /** The dialog closes when run succeeds, and shows its error otherwise. */
  action?: { label: string; isEnabled: boolean; run: () => unknown };
  onClose: () => void;
  children: ComponentChildren;
}

/** Is never modal, and replaces only the tabs, so that it cannot cover or block an alarm. */
export function Dialog({ title, action, onClose, children }: DialogProps) {
  const host = useContext(DialogHost);
  const dialog = useRef<HTMLDialogElement>(null);
  const [error, setError] = useState("");
  const [isPending, setPending] = useState(false);
  useLayoutEffect(() => {
    const opener = document.activeElement;
    dialog.current?.show();
    // The opener is hidden until the dialog has been removed.
    return () =>
      queueMicrotask(() => {
        if (opener instanceof HTMLElement) opener.focus();
      });
  }, []);
  const runAction = () => {
    setPending(true);
    void Promise.resolve(action?.run())
      .then(onClose, (failure: unknown) => setError(describeError(failure)))
      .finally(() => setPending(false));
  };
  // There is no form, so Enter in a text field never runs the action.
  return createPortal(
    <dialog
      ref={dialog}
      aria-label={title}
      onKeyDown={(event) => {
        if (event.key === "Escape") onClose();
      }}
    >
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
    </dialog>,
    host,
  );
}

interface ConfirmationProps extends Omit<DialogProps, "action"> {
  label: string;
  onConfirm: () => unknown;
}

/** Asks before an action. The second tap of a double tap cannot confirm it. */
export function Confirmation({ label, onConfirm, ...props }: ConfirmationProps) {
  return <Dialog {...props} action={{ label, isEnabled: useSettled(), run: onConfirm }} />;
}
