# Simultaneous drains of all servers never ended

- **Found by** review, and reproduced with the test below.
- **Shown:** all three servers accepted a drain at once. No command returned within 60 s, and no server was active.
- **Cause:** each server checked that others would remain before their states had reached it.
- **Fix:** a draining server that knows no member outside a drain returns to service, and its command fails. The result is that of some order of single drains.
- **Test:** `TestSimultaneousDrainsOfAllServersLeaveOneInService`, which fails without the fix.
- **Cost:** none.
