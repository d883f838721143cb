// Draws a page's Mermaid blocks. The library is 3 MB, so only pages that have a diagram load it.
(() => {
  const blocks = [...document.querySelectorAll("code.language-mermaid")];
  if (blocks.length === 0) return;
  const diagrams = blocks.map((block) => {
    const figure = Object.assign(document.createElement("div"), { className: "diagram" });
    block.parentElement.replaceWith(figure);
    return { figure, source: block.textContent };
  });
  const page = document.documentElement;
  let drawn = 0;

  async function draw() {
    const isDark = ["ayu", "coal", "navy"].some((theme) => page.classList.contains(theme));
    mermaid.initialize({ startOnLoad: false, theme: isDark ? "dark" : "neutral", sequence: { mirrorActors: false, noteMargin: 20 } });
    for (const { figure, source } of diagrams) {
      figure.innerHTML = (await mermaid.render(`diagram-${drawn++}`, source)).svg;
    }
  }

  const library = Object.assign(document.createElement("script"), { src: `${path_to_root}mermaid.js` });
  library.onload = () => draw().then(() => new MutationObserver(draw).observe(page, { attributeFilter: ["class"] }));
  document.head.append(library);
})();
