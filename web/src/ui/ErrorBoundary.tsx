import type { ComponentChildren } from "preact";
import { useEffect, useErrorBoundary } from "preact/hooks";
import { describeError } from "../view/text";

const RETRY_INTERVAL_MS = 3000;

/** Confines an exception in rendering to children, and mounts them again with a fresh state. */
export function ErrorBoundary({ name, children }: { name: string; children: ComponentChildren }) {
  const [error, resetError] = useErrorBoundary((cause) =>
    console.error(`Rendering ${name} failed:`, cause),
  ) as [unknown, () => void];
  useEffect(() => {
    if (!error) return;
    const timer = setTimeout(resetError, RETRY_INTERVAL_MS);
    return () => clearTimeout(timer);
  }, [error]);
  if (!error) return <>{children}</>;
  return (
    <p class="section error" role="alert">
      {name} cannot be shown ({describeError(error)}). Retrying…
    </p>
  );
}
