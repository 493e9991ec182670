import { createContext, type ComponentChildren } from "preact";
import { useCallback, useContext, useEffect, useState } from "preact/hooks";
import { describeError } from "../view/text";

const TOAST_DURATION_MS = 6000;

/** Shows the error of action, or its result if that is a text. */
type ReportOutcome = (action: Promise<unknown> | string) => void;

const OutcomeContext = createContext<ReportOutcome>(() => undefined);

export function useReportOutcome(): ReportOutcome {
  return useContext(OutcomeContext);
}

export function ToastProvider({ children }: { children: ComponentChildren }) {
  const [toast, setToast] = useState<{ text?: string }>({});
  useEffect(() => {
    if (!toast.text) return;
    const timer = setTimeout(() => setToast({}), TOAST_DURATION_MS);
    return () => clearTimeout(timer);
  }, [toast]);
  const reportOutcome = useCallback<ReportOutcome>((action) => {
    void Promise.resolve(action)
      .catch(describeError)
      .then((result) => setToast({ text: typeof result === "string" ? result : undefined }));
  }, []);
  return (
    <OutcomeContext.Provider value={reportOutcome}>
      {children}
      {toast.text && (
        <div class="toast" role="alert">
          {toast.text}
        </div>
      )}
    </OutcomeContext.Provider>
  );
}
