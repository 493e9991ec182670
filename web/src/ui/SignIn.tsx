import { useEffect, useState } from "preact/hooks";
import { getBurstOwnerId } from "../core/account/account";
import type { Account } from "../core/account/account_format";
import { enrollAccount } from "../core/account/enrollment";
import { hasSavedBursts } from "../core/floor/burst_store";
import { describeError } from "../view/text";
import { Brand, UnstoredSpeechWarning } from "./Header";

interface SignInProps {
  /** Submitted at once if not empty. */
  linkCode: string;
  /** The stored account, offered as the alternative. */
  previous: Account | undefined;
  onSignIn: (account: Account) => void;
}

export function SignIn({ linkCode, previous, onSignIn }: SignInProps) {
  const [code, setCode] = useState(linkCode);
  const [isPending, setPending] = useState(false);
  const [error, setError] = useState("");
  const submitCode = (event?: Event) => {
    event?.preventDefault();
    setPending(true);
    setError("");
    enrollAccount(code).then(onSignIn, (failure: unknown) => {
      setError(describeError(failure));
      setPending(false);
    });
  };
  useEffect(() => {
    if (linkCode) submitCode();
  }, [linkCode]);
  const [hasUnstoredSpeech, setUnstoredSpeech] = useState(false);
  useEffect(() => {
    if (previous) hasSavedBursts(getBurstOwnerId(previous)).then(setUnstoredSpeech, console.warn);
  }, [previous]);
  return (
    <form class="sign-in" onSubmit={submitCode}>
      <Brand />
      <h1>Sign in to talk</h1>
      <p class="muted">
        Enter the code from your dispatcher. It works once, and this device then stays signed in.
      </p>
      {previous && hasUnstoredSpeech && <UnstoredSpeechWarning name={previous.name} />}
      <label class="field">
        Enrollment code
        <input
          required
          autofocus
          autocomplete="one-time-code"
          autocapitalize="characters"
          placeholder="XXXX-XXXX-XXXX-XXXX-XXXX"
          spellcheck={false}
          value={code}
          onInput={(event) => setCode(event.currentTarget.value)}
        />
      </label>
      {error && (
        <p class="error" role="alert">
          {error}
        </p>
      )}
      <button class="button primary" disabled={isPending}>
        {isPending ? "Signing in…" : "Sign in"}
      </button>
      {previous && (
        <button type="button" class="button" onClick={() => onSignIn(previous)}>
          Continue as {previous.name}
        </button>
      )}
    </form>
  );
}

export function SigningIn() {
  return (
    <div class="sign-in">
      <Brand />
      <h1>Signing in…</h1>
    </div>
  );
}

export function Unsupported({ reason }: { reason: string }) {
  return (
    <div class="sign-in">
      <Brand />
      <h1>Voice is unavailable</h1>
      <p class="error" role="alert">
        {reason}
      </p>
    </div>
  );
}
