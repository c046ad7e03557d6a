// Lets a test stop a screen between two of its calls to the engine.

/** Keeps the page's calls of one method from the engine, until `release()`. @param {string} method */
export const holdBack = (method) => `{
  const { postMessage } = Worker.prototype;
  const held = [];
  Worker.prototype.postMessage = function (call) {
    const send = () => postMessage.call(this, call);
    call.method === "${method}" ? held.push(send) : send();
  };
  self.release = () => {
    Worker.prototype.postMessage = postMessage;
    for (const send of held) send();
  };
}`;
