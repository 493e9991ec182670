# web-6: a sign-in link that was opened while the page started did nothing

- **Found by** one failure of "the page asks the browser to keep its key" under CPU load.
- **Probable cause,** from the code. The first render took the code from the address, and the later `hashchange` event replaced it with none.
- **Fix.** Only an address with a code changes the code.
- **Test.** "a sign-in link works although its hashchange event follows the first render", which failed before.
- **Cost.** None.
