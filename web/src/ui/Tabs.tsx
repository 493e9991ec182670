export function Tabs<Name extends string>(props: {
  names: Name[];
  current: Name;
  onSelect: (name: Name) => void;
}) {
  return (
    <div class="tabs" role="tablist">
      {props.names.map((name) => (
        <button
          key={name}
          role="tab"
          aria-selected={name === props.current}
          onClick={() => props.onSelect(name)}
        >
          {name}
        </button>
      ))}
    </div>
  );
}
