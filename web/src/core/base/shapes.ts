// Checks of stored JSON, which another program at the same origin or a damaged profile can have replaced.

export type ShapeCheck = (value: unknown) => boolean;

export const isString: ShapeCheck = (value) => typeof value === "string";
export const isNumber: ShapeCheck = (value) => typeof value === "number";
export const isToken: ShapeCheck = (value) => typeof value === "string" && /^\d+$/.test(value);

export function allowAbsence(check: ShapeCheck): ShapeCheck {
  return (value) => value === undefined || check(value);
}

export function checkList(checkElement: ShapeCheck): ShapeCheck {
  return (value) => Array.isArray(value) && value.every(checkElement);
}

export function checkTuple(...checks: ShapeCheck[]): ShapeCheck {
  return (value) => Array.isArray(value) && checks.every((check, index) => check(value[index]));
}

/** Permits further fields. */
export function checkObject(fields: Record<string, ShapeCheck>): ShapeCheck {
  return (value) =>
    typeof value === "object" &&
    value !== null &&
    Object.entries(fields).every(([name, check]) => check(Reflect.get(value, name)));
}

/** Returns the elements of value that pass checkElement, or none if it is not a list. */
export function filterList<Element>(value: unknown, checkElement: ShapeCheck): Element[] {
  return Array.isArray(value) ? (value.filter(checkElement) as Element[]) : [];
}
