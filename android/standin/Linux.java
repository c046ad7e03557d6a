import com.sun.jna.*;

/** System calls that Java lacks. The offsets are those of 64-bit Linux. */
class Linux {
  private static final int AF_UNIX = 1, AF_NETLINK = 16, SOCK_STREAM = 1, SOL_SOCKET = 1, SO_MARK = 36, EINTR = 4, EACCES = 13;

  static int call(String name, Object... args) {
    Function function = NativeLibrary.getInstance("c").getFunction(name);
    while (true) {
      int result = function.invokeInt(args);
      if (result >= 0) {
        return result;
      }
      Owner.require(Native.getLastError() == EINTR, name + " failed with errno " + Native.getLastError());
    }
  }

  /** Listens at an abstract name. */
  static int listenAt(String name) {
    int socket = call("socket", AF_UNIX, SOCK_STREAM, 0);
    byte[] address = ((char) AF_UNIX + "\0\0" + name).getBytes();
    call("bind", socket, address, address.length);
    call("listen", socket, 50);
    return socket;
  }

  static int acceptOn(int socket) {
    return call("accept", socket, null, null);
  }

  /** Reads one byte, and returns the descriptor that came with it, or -1 at the end of the stream. */
  static int receiveDescriptor(int socket) {
    try (Memory header = new Memory(56); Memory vector = new Memory(16); Memory data = new Memory(1); Memory control = new Memory(24)) {
      vector.setPointer(0, data);
      vector.setLong(8, data.size());
      header.clear();
      header.setPointer(16, vector);
      header.setLong(24, 1);
      header.setPointer(32, control);
      header.setLong(40, control.size());
      return call("recvmsg", socket, header, 0) == 0 ? -1 : control.getInt(16);
    }
  }

  static void mark(int socket, int mark) {
    call("setsockopt", socket, SOL_SOCKET, SO_MARK, new int[] {mark}, Integer.BYTES);
  }

  /** Refuses netlink sockets to this thread and to the programs that it starts, as Android does. */
  static void forbidNetlink() {
    final long load = 0x20, jumpIfEqual = 0x15, answer = 0x06, failWith = 0x50000, allow = 0x7fff0000;
    final long setNoNewPrivileges = 38, setSeccomp = 22, filterMode = 2;
    long socketCall = Platform.isARM() ? 198 : 41;
    long[] filter = {
      instruction(load, 0, 0), // the call's number
      instruction(jumpIfEqual, 3, socketCall),
      instruction(load, 0, 16), // its first argument
      instruction(jumpIfEqual, 1, AF_NETLINK),
      instruction(answer, 0, failWith | EACCES),
      instruction(answer, 0, allow),
    };
    try (Memory code = new Memory(filter.length * Long.BYTES); Memory program = new Memory(16)) {
      code.write(0, filter, 0, filter.length);
      program.setLong(0, filter.length);
      program.setPointer(8, code);
      call("prctl", setNoNewPrivileges, 1L, 0L, 0L, 0L);
      call("prctl", setSeccomp, filterMode, program);
    }
  }

  private static long instruction(long code, long skipIfFalse, long operand) {
    return code | skipIfFalse << 24 | operand << 32;
  }
}
