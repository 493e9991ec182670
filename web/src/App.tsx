import { useEffect, useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { AudioDevices } from "./audio/devices";
import { Console } from "./console/Console";
import { deleteAccount, loadAccount, saveAccount, watchAccount } from "./core/account/account";
import type { Account } from "./core/account/account_format";
import { describeLinkFailure, enrollAccount, isOwnCode } from "./core/account/enrollment";
import { deleteIdentity } from "./core/account/identity";
import { requestPersistentStorage } from "./core/base/storage";
import { Session } from "./core/session";
import { DialogHost } from "./ui/Dialog";
import { ErrorBoundary } from "./ui/ErrorBoundary";
import { Handset } from "./ui/Handset";
import { Header } from "./ui/Header";
import { SignIn, SigningIn } from "./ui/SignIn";
import { ToastProvider } from "./ui/Toast";
import { useTalkKeys } from "./ui/talk_keys";

/** A new tab with a sign-in link waits this long for the link's account before it starts the stored one. */
const LINK_TIMEOUT_MS = 1500;

/**
 * Returns the enrollment code of a sign-in link, unless this tab's account was enrolled with it. Removes it from
 * the address bar and the history.
 */
function takeLinkCode(): string | undefined {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  history.replaceState(null, "", location.pathname);
  return code === null || isOwnCode(loadAccount(), code) ? undefined : code;
}

export function App({ devices }: { devices: AudioDevices }) {
  const [linkCode, setLinkCode] = useState(takeLinkCode);
  const [account, setAccount] = useState(loadAccount);
  const [isAwaitingLink, setAwaitingLink] = useState(Boolean(linkCode));
  // An ordinary effect runs after the first paint, and would miss a link that is opened before then.
  useLayoutEffect(() => {
    addEventListener("hashchange", () => {
      // The first render may have taken the code between the navigation and its event.
      const code = takeLinkCode();
      if (code !== undefined) setLinkCode(code);
    });
  }, []);
  useEffect(() => {
    const watch = new AbortController();
    if (account) watchAccount(account, () => setAccount(loadAccount()), watch.signal);
    return () => watch.abort();
  }, [account]);

  const signIn = (signedInAccount: Account) => {
    setAccount(signedInAccount);
    setLinkCode(undefined);
    setAwaitingLink(false);
  };
  // A link that is wrong, spent or cannot be checked must not take Talk and Emergency from a signed-in device.
  useEffect(() => {
    if (!linkCode || !account) return;
    const timer = setTimeout(() => setAwaitingLink(false), LINK_TIMEOUT_MS);
    enrollAccount(linkCode).then(signIn, (failure: unknown) => {
      account.groupNotice = `${describeLinkFailure(failure)} You are still signed in as ${account.name}.`;
      saveAccount(account);
      setLinkCode(undefined);
      setAwaitingLink(false);
    });
    return () => clearTimeout(timer);
  }, [linkCode]);
  if (account && linkCode && isAwaitingLink) return <SigningIn />;
  if (linkCode === "" || !account)
    return <SignIn key={linkCode} linkCode={linkCode ?? ""} previous={account} onSignIn={signIn} />;

  const signOut = () => {
    deleteAccount(account);
    void deleteIdentity(account);
    setAccount(undefined);
  };
  return <SignedIn key={account.id} account={account} devices={devices} onSignOut={signOut} />;
}

function SignedIn(props: { account: Account; devices: AudioDevices; onSignOut: () => void }) {
  const { account, devices, onSignOut } = props;
  const session = useMemo(
    () => new Session(account, devices.speaker, devices.microphone),
    [account, devices],
  );
  const [, setChangeCount] = useState(0);
  useEffect(() => {
    session.onChange = () => setChangeCount((count) => count + 1);
    session.onChange();
    return () => session.close();
  }, [session]);
  useTalkKeys(session);
  useWakeLock();
  useEffect(() => void requestPersistentStorage(), []);
  const dialogHost = useMemo(
    () => Object.assign(document.createElement("div"), { className: "dialogs" }),
    [],
  );
  return (
    <div class="app" onClick={() => session.notifyChange()}>
      <DialogHost.Provider value={dialogHost}>
        <ErrorBoundary name="The header">
          <Header session={session} onSignOut={onSignOut} />
        </ErrorBoundary>
        <ToastProvider>
          {session.membership.isDispatcher ? <Console session={session} /> : <Handset session={session} />}
        </ToastProvider>
      </DialogHost.Provider>
    </div>
  );
}

/** Keeps the screen on, because a locked phone suspends the page. A refusal, as on low battery, is ignored. */
function useWakeLock(): void {
  useEffect(() => {
    if (!("wakeLock" in navigator)) return;
    let lock: Promise<WakeLockSentinel | undefined>;
    const acquireLock = () => {
      lock = navigator.wakeLock.request().catch(() => undefined);
    };
    acquireLock();
    document.addEventListener("visibilitychange", acquireLock);
    return () => {
      document.removeEventListener("visibilitychange", acquireLock);
      void lock.then((sentinel) => sentinel?.release());
    };
  }, []);
}
