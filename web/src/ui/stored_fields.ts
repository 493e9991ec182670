import { useState } from "preact/hooks";
import { readStoredValue, writeStoredValue } from "../core/base/storage";

/** The name follows. v1 is the format's version. */
const STORAGE_KEY_PREFIX = "ringtalk.fields.v1.";

/**
 * Returns the values of text fields, and a function that changes some. Unless name is undefined, they outlast
 * the component and a reload of the browser tab. A field that the user has not changed has its default.
 */
export function useStoredFields<Field extends string>(
  name: string | undefined,
  defaults: Record<Field, string>,
): [Record<Field, string>, (changes: Partial<Record<Field, string>>) => void] {
  const [changed, setChanged] = useState(() => {
    const stored = name && readStoredValue(sessionStorage, STORAGE_KEY_PREFIX + name);
    return Object.fromEntries(Object.entries(stored ?? {}).filter(([, value]) => typeof value === "string"));
  });
  const changeFields = (changes: Partial<Record<Field, string>>) => {
    setChanged({ ...changed, ...changes });
    if (name) writeStoredValue(sessionStorage, STORAGE_KEY_PREFIX + name, { ...changed, ...changes });
  };
  return [{ ...defaults, ...changed }, changeFields];
}
