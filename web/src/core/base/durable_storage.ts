// Values in IndexedDB whose writes are synced to disk.
import { createStore, entries, get, promisifyRequest } from "idb-keyval";

const STORE_NAME = "values";

let store: ReturnType<typeof createStore> | undefined;
const openStore = () => (store ??= createStore("ringtalk.durable.v1", STORE_NAME));

/** Resolves to undefined if key is absent or unreadable. Reads and writes execute in the order of their calls. */
export async function readDurableValue(key: string): Promise<unknown> {
  try {
    return await get(key, openStore());
  } catch (error) {
    console.warn(`Reading ${key} from IndexedDB failed:`, error);
    return undefined;
  }
}

/** Resolves to the entries whose keys start with prefix, or to none if they are unreadable. */
export async function readDurableEntries(prefix: string): Promise<[string, unknown][]> {
  try {
    return (await entries<string, unknown>(openStore())).filter(([key]) => key.startsWith(prefix));
  } catch (error) {
    console.warn(`Reading ${prefix}* from IndexedDB failed:`, error);
    return [];
  }
}

/** Resolves to the value that it replaced, when value is synced to disk. A failure is logged. */
export async function writeDurableValue(key: string, value: unknown): Promise<unknown> {
  return (await writeDurableEntries([[key, value]]))[0];
}

/** Is writeDurableValue for several keys in one transaction. */
export async function writeDurableEntries(changes: [key: string, value: unknown][]): Promise<unknown[]> {
  try {
    // idb-keyval cannot set the durability, so its transaction only supplies the database.
    return await openStore()("readonly", ({ transaction: { db } }) => {
      const transaction = db.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      const values = transaction.objectStore(STORE_NAME);
      const reads = changes.map(([key]) => values.get(key));
      for (const [key, value] of changes) values.put(value, key);
      transaction.commit();
      return promisifyRequest(transaction).then(() => reads.map(({ result }): unknown => result));
    });
  } catch (error) {
    console.warn(`Writing ${changes.map(([key]) => key).join(", ")} to IndexedDB failed:`, error);
    return [];
  }
}
