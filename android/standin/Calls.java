import java.util.*;

/** Says what each call of Android does. A call that has no answer here crashes the phone. */
public class Calls {
  interface Answer {
    Object to(Object self, Object[] args) throws Throwable;
  }

  interface Action {
    void on(Object self, Object[] args) throws Throwable;
  }

  private static final Map<String, Answer> answers = new HashMap<>();
  private static final Map<Object, Map<String, Object>> fields = Collections.synchronizedMap(new IdentityHashMap<>());

  public static Object answer(String call, Object self, Object[] args) throws Throwable {
    if (!answers.containsKey(call)) {
      throw new AssertionError("the stand-in does not know " + call);
    }
    return answers.get(call).to(self, args);
  }

  static void gives(String call, Answer answer) {
    answers.put(call, answer);
  }

  /** For a call that returns nothing, or its own object. */
  static void does(String call, Action action) {
    gives(call, (self, args) -> {
      action.on(self, args);
      return self;
    });
  }

  static void ignores(String... calls) {
    for (String call : calls) {
      does(call, (self, args) -> {});
    }
  }

  /** The state of one of Android's objects, whose classes have no fields here. */
  static Map<String, Object> of(Object object) {
    return fields.computeIfAbsent(object, key -> Collections.synchronizedMap(new HashMap<>()));
  }

  /** Makes one of Android's objects, with a value for {@link #value} to return. */
  static <T> T make(Class<T> type, Object value) throws ReflectiveOperationException {
    var constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    T object = constructor.newInstance();
    of(object).put("value", value);
    return object;
  }

  @SuppressWarnings("unchecked")
  static <T> T value(Object object) {
    return (T) of(object).get("value");
  }

  /** Tells the test something that the phone's owner, or a meter, could see. */
  static void show(String subject, Object state) {
    System.out.println(subject + " " + state);
  }
}
