// Browsers write localStorage to disk up to a minute late, so what must survive a crash is also kept here.
import { createStore, get, promisifyRequest } from "idb-keyval";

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

/** Resolves to the value that it replaced, when value is synced to disk. A failure is logged. */
export async function writeDurableValue(key: string, value: unknown): Promise<unknown> {
  try {
    // idb-keyval cannot set the durability, so its transaction only supplies the database.
    return await openStore()("readonly", ({ transaction: { db } }) => {
      const transaction = db.transaction(STORE_NAME, "readwrite", { durability: "strict" });
      const previous = transaction.objectStore(STORE_NAME).get(key);
      transaction.objectStore(STORE_NAME).put(value, key);
      transaction.commit();
      return promisifyRequest(transaction).then((): unknown => previous.result);
    });
  } catch (error) {
    console.warn(`Writing ${key} to IndexedDB failed:`, error);
    return undefined;
  }
}
